# shortage-2: refusals outlasted a gateway's overload

- **Found by** the tester of the fixes to the gateway and the window. From 20 to 68 s after it, 150 of 200 opens were refused at 38% of the capacity.
- **Cause.** Only the start of the refusals compared the load with the capacity, whose estimate the overload had lowered. They ended only with the backlog or the demand.
  Sessions that wait for their own links keep that backlog, whatever is refused.
- **Fix.** Refusals also end once the condition of their start has been false for 4 s: over half of the capacity is unused, or each backlogged session can get 4 Mbit/s.
  That alone would leave them in force at a load above half and a pressure between 0.5 and 1, at which they never start. Below a pressure of 1, sessions that may be limited by their own links therefore do not sustain them.
- **Not done.** Omitting those sessions from the pressure itself. They are a quarter of the backlog in `overload.toml`, and a link that all users share looks like their own.
- **Tests.** `TestRefusalsEndWhileUsersFillTheirOwnLinks` failed 10 of 10 seeds before, and none of 30 after. `TestRefusalsEndWhenTheCellHasSpareCapacityAgain` covers each condition. The tester's script was not kept, so it was not run again.
