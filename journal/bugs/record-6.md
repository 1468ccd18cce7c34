# record-6: an outage of only the uplink reset idle flows

**Found by** the record tester: beside a push of 100 bytes/s, 8 of 8 idle flows were reset after about 10 s.

**Cause.** Any datagram showed that the user's link worked. The gateway's packets kept arriving, while its unconfirmed pushes held the watermark back.

**Fix.** Only the answers of relays and directories end a silence. The limit on probes still applies while the gateway's packets arrive.

**Wrong guesses.** We had thought that the watermark must name the waiting flows. And ignoring the gateway's packets alone left 70 and 87 of 200 seeds failing:
the simulated outage passes HTTPS, so introduced relays sent challenges. Such a challenge is no answer either.

**Cost.** The link test also runs while the gateway's packets arrive and confirm nothing.

**Tests.** `TestIdleFlowSurvivesUplinkOutageBesideADownload` and `TestIdleFlowSurvivesUplinkOutageBesidePushes` pass 200 seeds each.
