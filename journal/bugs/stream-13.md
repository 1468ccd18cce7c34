# stream-13: blocked uploads made an idle gateway refuse their user's other flows

**Found by** the stream tester: after about 660 blocked uploads every open of that user was refused, with 50 MB of 4 GiB in use.

**Cause.** The share that blocked flows may fill was also the threshold of admission.

**Fix.** Memory refuses a flow only if its user has used up a share and the loop is over half full.

That alone was wrong. Each new flow stores some bytes before its reader blocks, so 1,000 uploads filled the user's whole 64 MiB, which leaves nothing for datagrams or for reordering.
Now blocked flows fill 24/32 of the share, new flows 27/32 and only with bytes near the next one to write, established flows 31/32, and datagrams all.
A wider margin for established flows (20/32, 22/32, 31/32) gave no gain: 9 of 400 seeds were slow or lost datagrams, against 4.

**Test.** `TestBlockedUploadsDoNotRefuseTheirUsersOtherFlows`. On real processes 0 of 10 opens are refused beside 1,000 blocked uploads, with 57 MB buffered.

**Cost.** A user who keeps starting blocked uploads beyond the share has their packets discarded, which the sender takes for loss. That can slow the same user's other uploads to about 10 kB/s.
With a limit of 10 s for 1 MB and no lost datagram, the test failed 4 of 400 seeds, and 0 of 100 while the opens were refused. It therefore requires completion, and no rate.

## The slowdown is still open

A full share leaves a new flow no memory for reordering, so its packets are discarded although its reader is ready. We let such flows store beyond the share while the loop's memory is not low.
One seed each, with 4 GiB of memory and 1,600 blocked uploads of 500 kB. Without those, 1 MB on an established flow takes 0.6 s, and a new upload of 300 kB 0.09 s.

| A ready reader may store | 1 MB | 300 kB | The user's buffers (limit 64 MiB) |
|---|---|---|---|
| Within the share, kept | 2.1 s | 0.63 s | 54 MiB |
| Also its next 32 KiB | 2.2 s | 0.63 s | 71 MiB |
| Everything | 2.2 s | 0.59 s | 110 MiB |

Both variants break the bound on a user's memory and gain nothing at that size. The sender still counts over 33,000 lost packets, because those in flight when a reader blocks are discarded.
A fix needs an acknowledgment that tells a discard from a loss, which changes the wire format.

**Test.** `TestBlockedUploadsDoNotSlowTheirUsersOtherUploads`, marked as expected to fail.
