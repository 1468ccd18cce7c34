# volunteer-1: a failed installation changed the restored relay's limits

The relay tester installed a relay with a port in use and `--data-cap unlimited`. The restored service then ran without its cap. The rollback of api-15 had exposed this.

**Cause.** `Start` stored the settings before it bound its port, and the previous service inherited them.

**Fix.** Only a successful `Start` stores them, and a node that has started is never rolled back.

**Test.** `TestFailedInstallationKeepsTheLimitsAndAStop`.

**Cost.** The limits of a failed start must be given again.
