package systemtest

import "testing"

func TestSenderConnectsSoonAfterAnOutageOfAllGateways(t *testing.T) {
	cluster{gatewayCount: 3, relayCount: 9}.runTest(t, checkReturnOfOneGateway)
}
