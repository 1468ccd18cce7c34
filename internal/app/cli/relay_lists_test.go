package cli

import (
	"net/netip"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
)

func TestTerminalQRCodeHasEveryModuleAndAMargin(t *testing.T) {
	list := identity.RelayList{{Address: netip.MustParseAddrPort("192.0.2.1:443")}}.String()
	code, err := encodeQR(list)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.NewReplacer("\x1b[30;107m", "", "\x1b[0m", "").Replace(drawQR(code)), "\n")
	for y := range code.Size + 2*quietZone {
		for x, row := 0, []rune(lines[y/2]); x < code.Size+2*quietZone; x++ {
			if isBlack := strings.ContainsRune([]string{"█▀", "█▄"}[y%2], row[x]); isBlack != code.Black(x-quietZone, y-quietZone) {
				t.Fatalf("the module at %d, %d is black: %t", x, y, isBlack)
			}
		}
	}
	if _, err := encodeQR("lirra-invitation-2-aaaa" + list); err == nil {
		t.Error("a damaged invitation was encoded as its relay list")
	}
}
