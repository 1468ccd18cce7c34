# guards-8: one user's paths counted as many users

**Found by** the guards tester. With 128 almost idle paths through each of seven relays, one user made the gateway treat them as crowded. Another user's download of 1 MB took 8.5 s instead of 0.4 s.

**Cause.** A relay's active users and attachments were counted per path. Likewise, sessions and not users were counted for the cell's backlog, the input lag and the common jitter.

**Fix.** All paths of a credential through one relay share one record, which outlasts its last path while it counts as active. One session of a credential at a time adds to the backlog.
The input lag needs samples of 32 users, and the jitter of six.

**Cost.** One map entry per user and relay. Many devices behind a few credentials no longer start a gateway's throttle or its refusals; each session still limits its own flows.

**Tests.** `TestPathsOfOneCredentialCountAsOneUser`, `TestSessionsOfOneCredentialDoNotSaturateACell`, `TestSessionsOfOneUserCannotRaiseTheInputLag`.
