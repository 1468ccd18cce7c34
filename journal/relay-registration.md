# Registration and NAT classification

## A forged request to register

A restarted gateway has no key with which to authenticate its request that a relay register again. A signed request would cost a
signature per unknown datagram, and would amplify. The request is therefore unauthenticated, and obeying it is harmless: the relay keeps
its channel until the new one works, and the gateway keeps the relay's state if key, address and instance are unchanged.

## Telling a filtered probe from a lost one

Loss comes in runs of packets. With runs of 2.5 packets, each further copy of a probe lowers the chance of losing all of them only by a factor of 0.6.
The gateway instead follows each probe with a datagram on the open path. One run of losses cannot remove several probes and
spare the datagrams between them, and no timeout is needed: the test takes one RTT.

With 1,000 relays and 3% burst loss (`go test -v -run UnderLoss ./internal/gateway/registry`, one seed) none was misclassified. A threshold of one
missed probe out of two requested also misclassified none, against the expectation: 333 public relays are too few to separate the two. Three of four
stays, because it costs six more small datagrams and a public relay listed as cone is lost to symmetric senders for its lifetime.

## Port mapping

The mapping test opens the NAT to the probe port, after which a probe proves nothing. A port mapping requested after the
classification could thus not be verified for minutes, and one requested before it would change routers that need no change. The relay asks
the router between the two tests.

For the same reason there is no periodic reclassification: behind a NAT with a long timeout it would turn every cone relay public.

Port mapping is off by default in the Go package, because an application should ask the owner first. It has been run only against a mock router.
