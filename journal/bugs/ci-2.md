# ci-2: an idle directory refused a connection after a pause

**Found by** CI, in its race stage: `TestSOCKS4` failed with "the TLS handshake was refused, as under overload".

**Cause.** A directory refused every connection that had waited 1 s, to shed a long queue. It did so also if that connection was the only one and the
delay came from a pause of the process. A sender's first start makes one attempt, and failed. The failed run has no trace; the test took 3.1 s
instead of 0.7 s, and the directory's other reason for this refusal needs 0.5 s of frequent connections, which the test does not make.

**Fix.** Neither reason applies while at most 8 handshakes are unfinished. Repeating the download in `client.Start` was considered, and would have left
the operator's commands exposed.

**Test.** `TestPausedReplicaServesAShortQueue`. The two tests of refusals now open 8 further connections first.
