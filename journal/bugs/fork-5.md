# fork-5: a gateway enforced a lost race's revocation while that directory was down

- **Found by** the second tester of the fixes to publication.
- **Symptom.** The user stayed refused and the gateway warned, until the directory returned or the losing machine pulled and published.
- **Cause.** The fix of operator-11 enforced a fork's revocations until all directories agreed. To a gateway, the last copy of a published revocation looked the same.
- **Fix.** A directory reports the last version that it knows to be published. A node no longer waits for a silent directory
  if its own version is published and descends from every version that any directory has reported so.
- **Test.** `TestGatewayForgetsALostRaceWhileItsDirectoryIsDown`, `TestGatewayKeepsAPublishedForkWhileItsLastDirectoryIsDown`, `TestRandomRotationsDiscardRevocationsOnlyIfForced`.
- **Cost.** A gateway that saw a revocation only before `publish` had marked it can forget it, if one of its directories then loses its disk and the other is down.
  With a slightly earlier poll it would never have seen it.
- **Limit.** A gateway that restarts with the loser in its file still waits for a directory that it has not reached since, or for its next restart.
- **Failed attempt.** The first version forgot the reported versions whenever all directories held the node's version or predecessors. Outdated answers satisfy that, and the second test lost its revocation.
- **A second mistake with outdated answers.** The random rotations then failed 3 of 1,000 seeds: a gateway ended a fork by an answer from before that directory had received it.
  A fork now ends only after every directory has been polled since the last changed answer, which takes one more poll. Test: `TestOutdatedAnswerEndsNoFork`.
