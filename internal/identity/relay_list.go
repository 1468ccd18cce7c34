package identity

import (
	"errors"
	"net/netip"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// MaxRelayListLength keeps an invitation with a relay list within a QR code that a terminal can show.
const MaxRelayListLength = 8

var relayListKind = stringKind{"relay list", "lirra-relays-", 1}

// ListedRelay is a public relay through which a sender without a manifest can reach a directory.
type ListedRelay struct {
	Key     wire.PublicKey
	Address netip.AddrPort
}

// RelayList is a string of its own, so that anyone who has fresh relays can append them to an invitation.
type RelayList []ListedRelay

// String returns the relay list string.
func (l RelayList) String() string {
	var content []byte
	for _, relay := range l {
		content = wire.AppendAddress(append(content, relay.Key[:]...), relay.Address)
	}
	return relayListKind.encodeString(1, content)
}

// ParseRelayList parses one relay list string.
func ParseRelayList(text string) (list RelayList, err error) {
	_, reader, err := relayListKind.decodeString(text)
	for err == nil && reader.Len() > 0 {
		var relay ListedRelay
		reader.ReadInto(relay.Key[:])
		if relay.Address = reader.ReadAddress(); reader.Err() != nil || !relay.Address.IsValid() || len(list) == MaxRelayListLength {
			return nil, errors.New("the relay list has a malformed address, or too many")
		}
		list = append(list, relay)
	}
	return list, err
}

// cutRelayLists returns text without the relay lists before or after its invitation, and the relays of the last two, the last one first.
func cutRelayLists(text string) (rest string, relays RelayList, err error) {
	parts := strings.Split(cleanPastedText(text), relayListKind.prefix)
	rest = parts[0]
	for _, part := range parts[1:] {
		if index := strings.Index(part, invitationKind.prefix); index >= 0 {
			part, rest = part[:index], rest+part[index:]
		}
		list, err := ParseRelayList(relayListKind.prefix + part)
		if err != nil {
			return "", nil, err
		}
		relays = slices.Concat(list, relays)
	}
	if len(parts) > 1 && !strings.Contains(rest, invitationKind.prefix) {
		return "", nil, errors.New("a relay list is no invitation: append it to one")
	}
	return rest, relays[:min(len(relays), 2*MaxRelayListLength)], nil
}
