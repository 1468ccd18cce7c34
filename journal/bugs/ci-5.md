# ci-5: the second search for intermittent failures

The method is that of [known-33](known-33.md): whole packages beside load, and single tests whose processes are all stopped at random instants.
The first failure was a bug in the product, [ci-4](ci-4.md).

| Test | Cause | Change |
|---|---|---|
| `TestWindowsVolunteerAndUser` | It cut the user's link during a download and expected a reset within 60 s. If the last message was complete, the sender knows of no pending byte and keeps the flow for 63 s, as documented | The application writes a byte after the cut |
| `TestPreviousProgramRestartsWithItsOwnConfiguration`, and by inspection the other tests of restarts | The upgrade could precede the opens, so no flow was there to resume. 1 of 49 runs | `addUser` returns once its long flows are open |

Stopping all processes together keeps their order. The second failure needed another mode, which stops a random 30% of a test's processes for up to 0.3 s, several times a second.
