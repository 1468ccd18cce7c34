# sweep-3: a new sender discarded its only gateway while no directory answered

- **Found by** a search of 20,000 new seeds.
- **Symptom.** At e5d38c9, seed 80006526 of `TestRandomFaultsWithEarlyDataAndLittleMemory` refuses an open with "gateway unreachable". The only directory died twice, and assigned a gateway in between.
- **Cause.** `finishMeasurement` discards a first assignment outside the nearest region, and the second lookup failed.
- **Fix.** The exit keeps the first answer, and applies it one connect timeout after the second lookup unless another has arrived. It then continues its search until a directory answers.
- **Failed attempts.** Ending the search left users in the distant region in 24 of 30 seeds: a gateway returns them only to a cell with a headroom of 0.5, and the near one had 0.43 in the seed that was read.
  A timer from the end of the measurement sent first flows to distant regions, because the second lookup can wait 1.5 s.
- **Cost.** Flows use a distant gateway if the second lookup takes over 3 s or 12 round trips. On a slow link the first open may still time out before the fallback.
- **Test.** `TestFirstAssignmentServesIfTheDirectoryDiesDuringTheMeasurement` passes 100 of 100 seeds, and the original seed passes at e5d38c9 with this change.
