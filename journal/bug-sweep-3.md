# sweep-3: a new sender discards its only gateway while no directory answers (open)

- **Found by** a search of 20,000 new seeds.
- **Symptom.** At e5d38c9, seed 80006526 of `TestRandomFaultsWithEarlyDataAndLittleMemory` refuses an open with "gateway unreachable". The only directory died twice, and assigned a gateway in between.
- **Cause.** `finishMeasurement` discards a first assignment outside the nearest region, and the second lookup fails.
- **Failed attempt.** Keep the first assignment as `next`, and use it if the second lookup fails. The opens succeeded, but in 24 of 30 seeds users were still in the distant region two minutes after the directory's return. It is unknown whether the product or the test's delays cause that.
- **Test.** `TestFirstAssignmentServesIfTheDirectoryDiesDuringTheMeasurement`, marked as a known bug.
