# EOF preceded an upload's delivery if the FIN was behind a full buffer

ID: known-3, a limit that the guarantees recorded. **Partly open.**

**Symptom.** An application wrote a large upload and half-closed. The origin half-closed too and later failed, but the application had already read EOF.

**Cause.** The sender withholds EOF only from an application whose FIN it has seen, and that FIN was still in the application's kernel.

**Fix.** Before it passes on an EOF with bytes undelivered, the Linux loop asks `sock_diag` whether the peer's socket is in `FIN_WAIT1`.
With real processes and an upload of 1.1 MB, SOCKS5, CONNECT and `--forward` now give a reset.

**What remains.** That query cannot find an application on another host or behind `--tun`, which still gave EOF, and other systems have none. Plain HTTP and `lirra connect` also gave EOF, but with no response and with exit status 1.
Until its FIN arrives, such an application's segments equal those of one that has not half-closed, which must get its EOF within 10 s.
Withholding EOF from every blocked writer would hang the second kind. Reading ahead to the FIN would need as much memory as the application's send buffer, whose size is unknown.

**Tests.** `TestEOFIsWithheldOnlyIfAFINWaitsBehindTheUpload`, `TestSocketSeesAFINBehindAFullBuffer`, and for the open part `TestEOFIsWithheldFromARemoteClientWhoseFINIsBlocked`.
