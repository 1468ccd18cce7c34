# connector-8: `--tun` reset a complete response

- **Found by** the tester of the connectors. A half-closed reader paused for over 5 s while the response exactly filled its window. It read all bytes and then a reset.
- **Cause.** The FIN did not fit the window, and the mapping ended 5 s after the flow.
- **Fix.** The mapping stays while the kernel still sends that FIN. The query needs `sock_diag`, so phones that deny it and the portable loop keep the old behavior.
- **Test.** `TestTUNRepeatsALostFIN`, and for that open part `TestPortableLoopSeesAnUnacknowledgedFIN`.
