# client-6: EOF on a connection that a killed sender had just accepted

Found by the client tester. It took a burst of connections and SIGKILL.

**Cause.** The linger time of zero was set only after the accept.

**Fix.** Connections inherit it from the listener. Windows is unchanged.

**Tests.** `TestAcceptedConnectionEndsWithResetByDefault`.
