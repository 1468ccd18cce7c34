# sweep-1: the checker took a moved open for a request on two connections

- **Found by** a search of 20,000 new seeds.
- **Symptom.** At e5d38c9, seed 80005853 of `TestRandomFaultsWithEarlyDataAndLittleMemory` reported "bytes reached the origin on two connections".
- **Cause.** The checker. An open without data moved to a second gateway, whose credit gave the client its socket before that gateway connected. `recordConnect` took the socket for the first gateway's answer, and so forbade bytes on the second connection.
- **Fix.** A socket from the second attempt's credit is no answer. The withdrawn connection must still receive no byte. With only this change the seed passes at e5d38c9.
- **Test.** `TestMovedOpenSendsEarlyDataOnlyToTheSecondGateway` fails for 4 of 4 seeds with the old checker, and for none of 30 with the new one.
- **Review** by a second developer. In that seed the two connections received 0 and 777,105 bytes. With early data forced onto an open that still moves, the new checker reports the second connection in 4 of 4 seeds.
  The review narrowed the exception to second attempts that have a credit.
- **Remaining false report.** At 69075c0, seed 92001250 gives the same message, although its two connections receive 0 and 2,158 bytes. `recordConnect` assigns a moved open to the gateway in the sender's status, which named the first one.
