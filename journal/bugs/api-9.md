# api-9: discarded input ended as delivered in full

Found by the API tester. After `Close`, a short response with its FIN gave nil from `WaitForEnd`.

**Cause.** A closed `Conn` pretended to take the input and reset the flow from a timer, which the clean end preceded.

**Fix.** The pipe fails as a closed TCP socket does, and the transport resets the flow after the written bytes are delivered. Input that `Close` itself discards also rules out a clean end.

**Tests.** `TestDiscardedInputIsNoCleanEnd`.
