# restore-3, recheck-6: two remaining cases of restores and upgrades (open)

- **restore-3**, found by the restore tester, also shows at `eb34efd`. If a backup lacks two `revoke` commands for a user, `invite --reissue` between its restore and `pull` gives a refused invitation.
  As in [operator-10](bug-operator-10.md), the machine does not know of a revocation that is dated ahead. It has no test of its own, and we tried no fix.
- **recheck-6**, found by the recheck tester. After a tied race among two or four directories, one that still runs `eb34efd` refuses the merge. Upgrading it ends that, and the changelog has the step.
