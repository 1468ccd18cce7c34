# tun-1, tun-2, tun-3, guards-5: any datagram counted as proof that UDP works

- **Found by** the TUN tester and the guards tester. Flows were reset or refused when only outbound UDP was dropped, when only the uplink's MTU fell, when UDP passed to one relay only, and when one relay repeated a small answer.
- **Cause.** One timer and one flag covered all relays and both directions, and every datagram from any relay reset them.
- **Fix.** Only an answer to a request counts. Each relay also has its own timer. The path MTU is verified for a relay by its own full-size answer, and for all by those of two. Bytes that a relay's receipt lacks start a recheck even during a download.
- **Test.** `TestOtherDatagramsDoNotKeepAnUnansweredRelayOffTCP`, `TestFallingUplinkMTUMovesADownloadToTCP`, `TestOneRelayCannotVerifyThePathMTUForOthers`.
- **Cost.** A dead relay is dialed for up to 10 s. A recheck on a lossy link sends up to six padded requests instead of two.
- **Not covered.** Two colluding relays in one window can still feign an uplink's MTU.
- **Failed attempt.** One budget for both kinds of recheck. The device tester showed (device-1) that 5% loss of uploads used it up before the MTU fell. Such loss can still delay the recheck of the uplink alone by up to 30 s.
