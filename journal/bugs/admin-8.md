# admin-8: a release candidate's package outranked its release

The admin tester built `v1.2.0-rc1` and `v1.2.0`, and dpkg took the second for a downgrade.

**Cause.** Every hyphen of a version became a plus sign. `DescribeUpgrade` made the opposite mistake, and took git's `v1.2.0-3-gabc` for a prerelease.

**Fix.** Both separate the tag from git's suffix. In a package version, the prerelease follows a tilde.

**Tests.** `TestPackageVersionsFollowTheOrderOfReleases`, `TestBuildAfterATagIsNotOlderThanThatRelease`.

**Cost.** None, but a candidate that the old script built still outranks its release.
