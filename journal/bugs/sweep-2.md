# sweep-2: a failover during the first measurement left a sender without a gateway

- **Found by** a search of 20,000 new seeds.
- **Symptom.** At e5d38c9, in seed 80010283 of `TestRandomFaultsWithEarlyDataAndLittleMemory`, a sender with a working session refused an open 37 s after its start, and sent no more lookups.
- **Cause.** `finishMeasurement` discarded the exit's active gateway and kept `next`. `searchGateway` sends no lookup while `next` is ready, and nothing promotes `next` without an active gateway.
- **Fix.** `finishMeasurement` discards both.
- **Cost.** Such a sender repeats its lookup and its connection.
- **Test.** `TestFailoverDuringTheFirstMeasurementLeavesAGateway` fails for 3 of 4 seeds without the fix. Failures on new random seeds were not counted.
