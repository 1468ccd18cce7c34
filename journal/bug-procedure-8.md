# procedure-8: an invitation made after an unpublished root rotation does not work yet (open)

- **Found by** the procedure tester. The unpublished conversion of a network of `327d0ea` has the same effect.
- **Cause.** The invitation names a root chain, and may have a signature, that no node knows.
- **Why it stays open.** Only the replaced key and chain would work. That key may have leaked, and its holder could then give the new user a manifest.
  `invite` cannot refuse either, because another machine may have published the rotation.
- **Change.** While `root.key.old` exists, `invite` says that the rotation must be published.
- **Test.** `TestInvitationWorksBeforeARootRotationIsPublished`, marked as expected to fail.
