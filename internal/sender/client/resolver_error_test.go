package client

import (
	"errors"
	"net"
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestResolverFailureIsATemporaryDNSError(t *testing.T) {
	failure, found := errors.AsType[*net.DNSError](&FlowError{Reason: wire.ReasonResolverFailed})
	if !found || failure.IsNotFound || !failure.IsTemporary {
		t.Errorf("the DNSError is %#v, expected a temporary one", failure)
	}
}
