# proxy-11: `lirra connect` never reached a new region

Found by the proxy tester. With a stored manifest from before the region's addition, every attempt was refused.

**Cause.** The refusal came at once from the stored manifest, and the exit of the command canceled the download of the new one.

**Fix.** Before it reports that no gateway is reachable, the command downloads the manifest, and tries again if that is newer. A running sender now checks within 45 s after such a refusal for any exit, not only the default one.

**Tests.** `TestStartReplacesAnOutdatedManifest`.

**Cost.** With silent directories, that report takes up to 9 s longer.
