# client-4: a connect during the stop of `--tun` hung

- **Found by** the client tester. Such connects failed only after 134 s.
- **Cause.** Nothing answered the SYN any more, and its repetitions had the address of a device that no longer existed.
- **Fix.** After removing the device, the sender aborts the sockets that have its address.
- **Test.** `TestTUNStopEndsPendingConnects`.
