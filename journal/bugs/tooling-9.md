# tooling-9: reports accepted the empty answer of an isolated directory

- **Found by** the tooling tester.
- **Symptom.** 10 and 16 of 30 runs of `network user` omitted a connected user, and exited with 0.
- **Cause.** The command took the first answer.
- **Fix.** If a report lacks gateways, it asks the other directories and takes the largest.
- **Test.** `TestReportComesFromADirectoryThatTheGatewayReaches`.
- **Cost.** Up to 2 s more, and a query from each directory, while a listed gateway is down.
- **epoch-6.** Directories wait 5 s for a paused gateway, so the epoch tester still got the empty report. The 2 s now start only with a report that has a gateway. Test: `TestEmptyReportDoesNotCancelADirectoryThatAwaitsAGateway`.
