# volunteer-2: a failed installation started and enabled a disabled service

The relay tester found this in the fix of api-15.

**Cause.** The rollback always started the previous service, and the unit was enabled before the new node had started.

**Fix.** The rollback starts only a service that was running, and enabling is the last step. SIGINT and SIGHUP are ignored during the replacement, as a precaution: the tester's report of a service that they left stopped, volunteer-3, was a mistake of its mock.

**Test.** `TestFailedInstallationKeepsTheLimitsAndAStop`.

**Cost.** Ctrl-C does not interrupt a replacement.
