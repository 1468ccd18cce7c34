# core-2: a trial of TCP blocked attachments over UDP

- **Found by** the core tester. With relays that only UDP reaches, a few seconds of loss and an address change reset 14 of 40 flows.
- **Cause.** While it preferred TCP, the sender sent no Attach over UDP.
- **Fix.** It withholds one only from a relay to which it has an established connection.
- **Test.** `TestTrialOfTCPStillAttachesARelayWithoutTCP`.
