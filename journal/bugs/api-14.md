# api-14: with umask 027, an installed service could not start

The API tester found that `lirra service install` reported success, although the unit's user could not execute the program.

**Cause.** The program's directory was created subject to the umask. `/etc/lirra` was created with mode 0700, which hid `manifest.json` from `lirra@.service`.

**Fix.** Every new directory and file gets an explicit mode, and each installation repairs that of the program's directory. An existing `/etc/lirra` keeps its mode, because an administrator may rely on it.

**Test.** `TestFailedInstallationKeepsThePreviousService`, with umask 077 and a mock of systemctl. The fix has no cost.
