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
