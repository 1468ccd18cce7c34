package directory

import (
	"errors"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestOutdatedSenderIsToldToUpgradeOnceNoCellServesIt(t *testing.T) {
	f, request := newFleetFixture(4, 1), discovery.AssignmentRequest{ProtocolVersion: wire.ProtocolVersion - 1}
	for index := range f.tables {
		f.tables[index].Summary.ProtocolVersion = wire.ProtocolVersion
	}
	f.pushTables()
	if _, err := f.lookUp(0, request); !errors.Is(err, errOutdatedSender) {
		t.Errorf("error = %v, expected %v", err, errOutdatedSender)
	}
}
