# api-10: UDP connections returned an internal error type

Found by the API tester. After a gateway's restart, `errors.As` found no `*lirra.FlowError`.

**Cause.** `DialContext` returned the internal UDP connection unwrapped.

**Fix.** A wrapper converts its errors as those of TCP are converted.

**Tests.** `TestBrokenUDPConnectionReturnsAFlowError`.
