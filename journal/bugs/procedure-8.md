# procedure-8: an invitation made after an unpublished root rotation does not work yet (open)

- **Found by** the procedure tester.
- **Cause.** The invitation names a root chain, and may have a signature, that no node knows.
- **Why it stays open.** Only the replaced key and chain would work. That key may have leaked, and its holder could then give the new user a manifest.
  `invite` cannot refuse either, because another machine may have published the rotation.
- **Change.** While `root.key.old` exists, `invite` says that the rotation must be published.
- **Test.** `TestInvitationWorksBeforeARootRotationIsPublished`, marked as expected to fail.

## After the unpublished conversion of a network of `327d0ea` (fixed)

- **Cause.** The invitation names the first link of the root chain, so the sender took the directories' manifest of format 1 for outdated.
- **Fix.** A conversion keeps the root key, so a node that trusts one link accepts format 1 until it has a manifest with a chain. That chain must still start with the trusted link.
- **Test.** `TestInvitationWorksBeforeTheConversionOfFormat1IsPublished`.
- **Cost.** None. A sender of `eb34efd` still waits for the publication.
