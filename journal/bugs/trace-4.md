# trace-4: expired UDP datagrams arrive over the TCP fallback (open)

- **Found by** the tester of clients' records. Across outages of 6 to 28 s, 5 and 6 of about 2,400 datagrams arrived over 3 s late, and one after 51 s. `eb34efd` does the same.
- **Cause.** Only the sending end expires a datagram. Once it is in a TCP connection, the kernel repeats it after the outage.
- **Why it stays.** No fix was built. A datagram frame has no send time, so an expiry at the receiver needs a new protocol version. A kernel cannot withdraw part of a stream,
  and a reset of each connection whose bytes wait 0.75 s would end the fallback on every slow link. UDP itself permits late datagrams, and none arrives twice.
- **Test.** `TestDatagramExpiresDuringAnOutageOverTCP`, marked as allowed to fail.
