# restore-3: an invitation made between a restore and `pull` is refused (open)

- **Found by** the restore tester. It also shows at `eb34efd`.
- **Symptom.** If a backup lacks two `revoke` commands for a user, `invite --reissue` between its restore and `pull` gives a refused invitation, and all commands exited with 0 without a hint.
- **Cause.** As in [operator-10](operator-10.md), the machine does not know of a revocation that is dated ahead.
- **Why it stays open.** The invitation has the same bytes as one that preceded the revocation on a clock that was ahead, which must be refused.
- **Change.** `pull` names each user whose invitation such a revocation ends.
- **Rejected on paper.** Dating every reissue two days ahead makes it valid. But a backup that lacks that reissue then signs a `revoke` that misses it, which serves a revoked user.
- **Test.** `TestReissueBetweenARestoreAndAPullIsValid`, marked as expected to fail, and `TestPullNamesTheInvitationsThatAPostdatedRevocationEnds`.
