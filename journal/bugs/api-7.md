# api-7: a dial failed if its gateway restarted quickly

Found by the API tester. `DialContext` returned `session lost` after 0.5 s, with a second gateway ready.

**Cause.** Only a failover moved unanswered opens. The restarted gateway's stateless reset came first, and failed them with the session.

**Fix.** An unanswered open without bytes also moves, once, when the gateway closes or has forgotten its session.

**Tests.** `TestUnansweredOpenSurvivesAQuickGatewayRestart`.

**Failed attempt.** Moving it after every end of a session. In `TestRandomFaults`, seed 26, an open that had waited in a paused gateway then connected twice from that gateway.

**Changed check.** The system tests allowed one connect per gateway, which forbade the promised move to a restarted one: four seeds of `TestRandomFaults` failed. They now allow one per gateway process and two in all.
