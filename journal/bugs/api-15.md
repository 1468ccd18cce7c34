# api-15: a failed `lirra service install` destroyed the working service

The API tester upgraded on a full disk, and lost the unit, the program and the stored invitation. With a setting that the sender refuses, the command reported success.

**Cause.** `Install` began by uninstalling, and took the service manager's creation of a process for a start.

**Fix.** The program, the settings and the unit are first written beside their paths, and the old files get hard links. Only then does the service stop, and renames replace the files.
The command waits for the new node's status. If the node exits instead, the old files return and the previous service starts. The unit is no longer written by the service library, which can replace it only by removing it first.

Checking the settings alone would not do: it misses a port in use, an address that the host lacks, and a state directory of another network.

**Test.** `TestFailedInstallationKeepsThePreviousService`, against a mock of systemctl. No real service manager was run.

**Cost.** An upgrade needs space for two programs, and the command waits for up to 15 s. A node that fails later than that is not detected.
