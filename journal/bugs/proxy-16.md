# proxy-16: a dead plain HTTP client was noticed after 150 s

Found by the proxy tester. The promise is 60 s.

**Cause.** Only sockets that moved to the event loop got Lirra's keepalive settings.

**Fix.** The listener applies them to every connection. The periodic check of a plain HTTP client applies the same timeout to unacknowledged bytes.

**Tests.** `TestAcceptedConnectionsNoticeADeadPeerAfterOneMinute`.
