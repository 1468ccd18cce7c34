# client-11: one origin's close dropped a request for another

Found by the client tester. 41 of 1,000 requests to a healthy origin failed, because the previous one closed within 2 ms of its response.

**Cause.** An idle origin's EOF went to the client at once, and crossed its next request.

**Fix.** The EOF or reset of an idle, persistent connection waits for 1 s. A request in that time gets a new flow.

**Tests.** `TestIdleOriginsCloseDoesNotDropTheNextRequest`.

**Rejected.** Never passing that EOF on: a client that reads until EOF would hang. The delayed EOF can still cross a request, as the idle close of any proxy can.

**Cost.** Such a client waits 1 s longer, unless either side announced the close.
