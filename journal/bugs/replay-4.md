# replay-4: an attestation could crash a sender whose session had just ended

**Found by** reading the code. No run has shown it.

**Cause.** A window starts its reconnect at the `Advance` after its session's end. An attestation that arrived before then was passed to the session, which was nil.

**Fix.** Without a session, the introduction goes through a directory.

**Test.** `TestAttestationJustAfterTheSessionsEndGoesToADirectory` panics without the fix.
