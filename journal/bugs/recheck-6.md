# recheck-6: a directory of `eb34efd` refused the merge after a tied race (partly open)

- **Found by** the recheck tester.
- **Symptom.** With two or four directories, `publish` failed and advised `pull`, which changed nothing.
- **Cause.** That release ignores the policy's `merged` field, and `pull` continued the side of the first directory.
- **Fix.** Between sides of equal length, `pull` continues that of such a directory, which it recognizes by its version response.
- **Test.** `TestMergeContinuesTheSideOfALegacyDirectory`.
- **Cost.** None.
- **Still open** if such directories hold both sides, or the shorter one. A history has one hash per serial, and the shorter side lacks more changes. Upgrading the directory ends it.
  `TestMergeEndsARaceBetweenLegacyDirectories` is marked as expected to fail.
- **Rejected.** That release accepts a policy with an empty history, but nodes could then no longer detect earlier forks.
