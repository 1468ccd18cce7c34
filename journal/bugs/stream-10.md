# A reset overtook its bytes while the gateway connected

ID: stream-10. The stream tester found it.

**Symptom.** An application wrote 1,000 bytes to a forwarded port and reset it 20 ms later. An origin 100 ms away got them in 0 of 20 flows.

**Cause.** Only an accepted flow waited for its bytes. Likewise, a sender did not wait if the flow had no session or had not sent its open.

**Fix.** The sender waits until its open and bytes are confirmed. A gateway that has bytes waits for its connect, and counts the 0.5 s from there. The bytes now arrive in 20 of 20 flows.

**Test.** `TestResetFollowsItsBytesWhileTheGatewayConnects`.

**Cost.** A connection that is reset while the sender has no session keeps its open until that gets one or times out.
