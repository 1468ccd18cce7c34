# api-1, api-5: confirmations that missed written bytes

Found by the API tester. With two goroutines writing to one `Conn`, `WaitForDelivery` returned nil for records that the origin never got (api-1).
`Shutdown` during one large `Write` returned nil and reset the flow (api-5).

**Cause.** `Conn` added to its count of written bytes after `Write` had returned and released the pipe. Until then, the count lacked bytes that were already in the stream, ahead of the next writer's.

**Fix.** The pipe counts each byte under the mutex with which it queues it, and `Conn` has no count of its own. `Shutdown` also waits for the rest of a `Write` in progress.

**Tests.** `TestWaitForDeliveryCoversAWriteInProgress`, `TestShutdownCoversAWriteInProgress`.

**Cost.** `WaitForDelivery` also waits for the bytes that another goroutine's unfinished `Write` has queued.
