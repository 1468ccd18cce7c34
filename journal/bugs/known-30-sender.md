# known-30: two false statements of the sender's status

Seen in a browser during the review of the release. A broken download of 48 MB showed "Delivered 91 B", and a sender whose only gateway had been dead for 5 minutes showed "Idle".

**Cause.** The column counts the upload. The suspension of an unused session hid its failure.

**Fix.** The column is named "Upload delivered". A sender that was failing when it suspended its session stays "not connected", and says that it tries again at the next flow.

**Tests.** `TestSenderWithADeadGatewayIsNotIdle`.
