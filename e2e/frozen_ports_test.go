//go:build linux

package e2e

import "testing"

func TestSenderChangesItsPortWhereAFilterFreezesEachTuple(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(8)
	user := d.createHost()
	// TCP to the relays is blocked, so only new UDP ports can carry more than 8 times 100 kB.
	d.linkToHomeRouter(user, coneNAT).runScript(`echo 1 >/proc/sys/net/netfilter/nf_conntrack_acct
		nft add rule ip home forward iifname wan ct reply bytes '>' 100000 drop
		nft add rule ip home forward oifname wan tcp dport != %d drop`, directoryPort)
	d.startSender(user, "")
	for range 25 {
		requireSuccess(t, d.downloadPayload(user, "100kB"))
	}
}
