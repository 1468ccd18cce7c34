# client-10: plain HTTP reported the sender's shutdown as status 502

Found by the client tester. Requests that waited for their opens got `context canceled`.

**Cause.** Every error of the open became a status.

**Fix.** Only a refusal does, or a failed TLS handshake while the sender runs. Other errors reset the connection.

**Tests.** `TestCloseGivesAWaitingRequestNoFalseStatus`.
