# operator-12, operator-17: concurrent publications blocked all later ones

- **Found by** the operator tester.
- **Symptom.** Three directories kept three versions, no `publish` succeeded, and restarted gateways never became ready. Separately, `pull` failed once two directory keys had been replaced.
- **Cause.** A conflict ended only if a majority held one version, and a policy had one parent. `pull` asked only the local list of directories.
- **Fix.** `pull` signs a policy with the revocations of all sides and names their versions in `merged`. If it cannot tell which side is published, it also keeps all bans and denials. It follows a newer signed list of directories.
- **Test.** `TestPullAndPublishEndAForkWithoutAMajority`, `TestPullFollowsReplacedDirectoryKeys`.
- **Cost.** One optional policy field, which directories of `eb34efd` ignore. Without a majority, an `unban` or `undeny` of one side must be repeated.
- **Rejected.** The first design merged only revocations. With one directory down, that drops a published denial if the unpublished side is chosen as the base.
