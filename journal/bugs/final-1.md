# final-1: with one answering relay at a round trip of 2.8 s, a push is reset after 15 s (open)

- **Found by** the last tester of clients' records, with the directory down and the gateway and 7 of 8 relays cut off: 8 of 24 users. `eb34efd` had 0 of 24, so a fix of idle flows during outages caused it; which one was not traced.
- **Probable cause**, from reading. The only answer arrives after `linkSilenceTimeout`, so the sender takes its own link for down and stops its timer.
- **Why it stays.** No fix was built. The two changes of this link test that were tried for [trace-2](stall-3.md) both caused more late resets.
- **Test.** `TestKnownBugs/one-relay-push`. It fails 2 of 150 seeds.
