# trace-3, trace-6: relays with a new key at an old address reset flows

**Found by** the trace tester: 13 to 16 of 20 flows at 50 ms (trace-3), and 16 of 30 users on TCP without service after 100 s (trace-6).

**Causes.** A stale candidate attaches to the new relay, and its packets fail. Such answering members made the window suspect the gateway, which delays the lookup by 6 to 24 s.
Over TCP, address requests get no answer, so each relay's signal also counted as the link's return and restarted that delay.

**Fix.** Only a member whose attachment has delivered is evidence against the gateway. Over TCP, a signal is no return of the link once four members have answered during the reconnect.
In two runs of each script no flow was reset, and the last refused open began within 29 s of the restart.

**Cost.** A sender on TCP whose link fails again during such a reconnect keeps its backoff of up to 4 s per round.

**Open.** If all relays change their keys at once, a sender on TCP can still lose its session and refuse opens for those 29 s. In virtual time, 5 of 40 seeds reset an idle flow, and none over UDP.
`TestIdleFlowWithoutUDPSurvivesRestartOfAllRelaysWithNewKeys` is expected to fail.

**Tests.** `TestFlowSurvivesRestartOfPublicRelaysWithNewKeys` failed 40 of 40 seeds before, and none after. `TestSignalsOverTCPDoNotRestartAnAnsweredReconnect` has the second cause.
No simulation showed that one, but with only the first fix the script left 1 of 30 users without service. Our first tests passed without any fix, because the new relays drew new ports.
