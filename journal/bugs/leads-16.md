# leads-16: after a failed renewal, an exit left the mappings

The leads tester silenced the router during a renewal, and stopped the relay before its retry.

**Cause.** The only record of the mapping was the client that had obtained it, and a failure discarded that.

**Fix.** A `Lease` is kept until its deletion succeeds, and the exit builds a new client from it. After a failed deletion the next start adopts it.

**Test.** `TestMappingsAreDeletedAfterAFailedRenewal`.

**Cost.** An exit also waits for a router that has been silent since the last renewal.
