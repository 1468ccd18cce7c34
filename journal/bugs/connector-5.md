# connector-5: the portable loop missed a reset after both FINs

- **Found by** the tester of the connectors. A lost upload had no reset or log record after 100 s, and closed downloads kept their flows.
- **Cause.** The check for a reset used empty writes, and so ended with the socket's own FIN, whose preceding bytes could still be unacknowledged.
- **Fix.** After that FIN it polls `SO_ERROR` until the socket is closed. This ran only on Linux.
- **Test.** `TestResetAfterBothFINsFailsTheSocket`.
