# The Windows build under Wine, and volunteers without a terminal

Most spare laptops run Windows, and that build had only been compiled. Under Wine 8.0, four tests about resets and delivery failed, and it was not known whether Wine or Lirra was the cause.

## The four tests

The control is a program without Lirra: it connects to itself with package net, writes 0, 1,000 or 8 million bytes, sets a linger time of zero, closes, and reads at the other end 50 ms later. It also calls `SIO_TCP_INFO`.

| Test | Cause | Evidence |
|---|---|---|
| `TestResetReachesPeer` | Wine | The control reads EOF instead of a reset in 6 of 6 cases. A Linux reader does get the reset of a sender under Wine, in `TestWindowsVolunteerAndUser` |
| `TestStopFlushesAndReleases` | The test, then Wine | It compared with `syscall.ECONNRESET`, which Windows never returns. With the right code it still read EOF in one of two runs |
| `TestUnacknowledgedBytesFollowThePeer` | Wine | `SIO_TCP_INFO` fails with `WSAEOPNOTSUPP` in the control |
| `TestBytesWrittenAfterTheOriginClosedAreReported` | Wine, by inference | Its gateway runs in the same process, and needs that call to learn what the origin has acknowledged |

The wrong constant was also in the product, twice. A full disk was not recognized, and an application on another host that timed out counted as having aborted, so the loss of its bytes was not reported. `machine.HasErrno` now maps the codes.
Resets between two Windows sockets and `SIO_TCP_INFO` remain untested, because they need Windows itself.

## The volunteer's page

| Option | Decision |
|---|---|
| A server for the form that hands its port to the relay | Rejected: the browser would find the port closed in between, and an error of the relay's start could not reach the form |
| The form in the status page's files | Rejected: the OpenWrt relay embeds those, and has no room |
| One role that serves the form, and starts or replaces the relay behind it | Chosen. The admin port's checks of the origin and the host cover the form |
| A link that fills in the form | Rejected: any site could then choose the network, and leave one click to the volunteer |

A double click on Pause undid it, because the button had become Resume by the second click. The page ignores a click whose `detail` is above 1, so the system's own double-click time applies.
