package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

func TestExpiryFollowsACorrectionOfTheGatewaysClock(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		root, expiryTime := n.deployment.RootKey, time.Unix(0, int64(n.world.Now())).Add(time.Hour)
		credential, err := identity.Certificate{Issuer: identity.GetIssuerID(identity.GetPublicKey(root)), ExpiryTime: identity.NewTimestamp(expiryTime)}.Sign(root, n.entropy)
		n.require(err == nil, "sign the certificate: %v", err)
		user.credential = credential
		user.restartSender()
		idle := user.openIdleFlow()
		user.allowFailures(time.Hour)
		idle.gateway.ClockStep = 2 * time.Hour
		idle.expectEnd(maxStall, wire.ReasonUnauthorized)
		user.openFlow(planDownload(1000)).expectEnd(maxStall, wire.ReasonUnauthorized)
	})
}
