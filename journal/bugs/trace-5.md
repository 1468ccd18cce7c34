# trace-5: an outage beyond the NAT timeout evicted honest relays

- **Found by** the tester of clients' records.
- **Symptom.** After an outage of 35 s without a new address, each user evicted 7 to 10 relays whose NATs have a timeout of 30 s.
- **Cause.** The relays' NAT entries had expired, and a relay sends nothing for an introduction whose attachment already has the introduced address.
- **Fix.** A dead relay behind a NAT returns to the candidates, without a quarantine, if it has been silent since 20 s before the end of the last reconnect. Its next attachment opens the NAT.
- **Second cause.** With that fix, 3 of 4 runs of the script still evicted one or two public relays, and 0 of 6 with a build that dials no TCP. As the link returns, an Attach leaves on both UDP and a new TCP connection.
  The UDP answer closes the connection, to which the second copy moves the attachment. The sender now requests a receipt over UDP at that point, and the relay's challenge moves the attachment back.
- **Cost.** The unreachable members still take up to 8 s to fail. A relay that really died in such an outage gets one further attach. One request per closed connection.
- **Tests.** `TestOutageBeyondTheNATTimeoutEvictsNoRelay` failed 6 of 10 seeds, and now none of 1,000. `TestRelayIsProbedAfterUDPOvertakesAnAttachOverTCP`. The script passes 8 of 8 runs.
