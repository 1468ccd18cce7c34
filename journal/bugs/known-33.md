# known-33: tests that failed now and then

**Found by** earlier test runs, mostly without their output, and by the search below, after [ci-2](ci-2.md) had failed in CI.

## Method

Repeating whole packages on contended cores found almost nothing. Running one test at a time, and stopping all of its processes for 0.1 to 2.5 s at
random instants, found most causes: over 40,000 runs. It also repeated ci-2. We further delayed file writes by up to 1.5 s, ran the tests of stored
files on tmpfs, and compared the datagram digests of two runs of the short system tests, which were equal. Two runs of the mutation check agreed.
Each fuzz target ran for 45 s, `FuzzSessionOperations` for a million inputs, and the property tests for 20,000 cases.

## Causes

Apart from ci-2 and ci-3, all were in the tests.

| Test | Cause | Change |
|---|---|---|
| Any in `e2e` | `WaitDelay` was 1 s, so a pause at the exit of any script failed it | It is the step timeout |
| Any on `clienttest`, such as `TestUnansweredOpenWithEarlyDataGetsNoRefusal` | "gateway unreachable" 9 s after one pause of 1.1 s. Inferred: ci-2 refused the first lookup, whose retry takes 5 s or more | None. Single pauses no longer cause it |
| `TestUDPAssociate` and other tests of single datagrams | Datagrams expire after 400 to 750 ms. Inferred from the code | Repeated only after a measured pause of 400 ms |
| `TestDataCapSurvivesCrash` | A write of 250 ms pauses the relay, and the test's sender never attached again | It does |
| `TestUploadOutlivesAnHTTPClientThatClosed` | In 6 of 2,500 runs the origin's kernel dropped a segment, and then sent nothing to a gateway whose queue was empty. The test had limited that buffer after the handshake | It limits the listener's buffer. None of 2,500 runs failed |
| `TestShutdownAfterHTTPSReportsNoLoss` | A race in `Shutdown` | See [ci-3](ci-3.md) |
| `TestLookupsAndRevocationsSendNoManifestToSenders` | A replica answered after the hedge delay, so two sent the manifest | One more copy for each dial after that delay |
| `TestConnectSharesTheSendersSession`, `TestSSHSessionsLeaveNoSessionAndNoMessage`, `TestRequestDuringASlowStartNamesTheCause` | A pause exceeded a timeout of 2 s | Repeated only after measured pauses of 2 s |
| egress's `TestTimeout` | The timeout of 20 ms preceded the attempt | It dials until an attempt has started |
| `TestPCPMappingIsRestoredAfterARouterRestart` | A retransmission counted as the next request | The mock router repeats its response |
| `TestDatagramsKeepContentAndOrder` | Once beside other packages, and never in 750 isolated runs. Inferred: another test's datagram to a reused port | It ignores foreign sources |
| `FuzzSessionOperations` | One input queued 35 MB, and was still moving at the check after 40 s | The check waits until 10 s after the last read |
| `TestStartNamesTheCauseOfAnError` | Never repeated. Inferred: it copied a state directory during a write | It copies while no relay runs |
| `TestFirewallThatAllowsOnlyTCPPort443` | Never repeated. Inferred: a branch that was not released evicted the only relay for loss | None |

**Failed attempt.** The UDP tests first repeated after any loss, which would have hidden an intermittent one.

## Remaining exposure

- The UPnP tests fail if a pause of 1.5 s or more begins during one of their requests, which take milliseconds.
- Tests with real sockets exceed their 20 s with 16 or more at once on a fraction of a core, and so does the fleet's goodput check with a sixth of two cores.
