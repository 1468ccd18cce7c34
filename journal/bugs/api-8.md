# api-8: `WaitUntilOpen` returned nil for a closed port

Found by the API tester. It needed `FastOpen`.

**Cause.** An open credit and the origin's acceptance were one event.

**Fix.** `WaitUntilOpen` waits for the acceptance, and `DialContext` for the credit. `FlowError.Opened` is false for the refusal that follows a credit. Plain HTTP answers every such refusal with its status, also 429.

**Tests.** `TestWaitUntilOpenReportsARefusalWithFastOpen`.
