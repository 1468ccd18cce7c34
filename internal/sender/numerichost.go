package sender

import (
	"encoding/binary"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

var numericHostPattern = regexp.MustCompile(`(?i)^((0x[[:xdigit:]]+|\d+)\.){0,3}(0x[[:xdigit:]]+|\d+)$`)

// parseNumericHost accepts the IPv4 forms of inet_aton, such as 1.1 and 0x01010101, which an application's
// own resolver takes but no name server does. It returns the zero value for any other host.
func parseNumericHost(host string) netip.Addr {
	if !numericHostPattern.MatchString(host) {
		return netip.Addr{}
	}
	parts, address := strings.Split(host, "."), uint32(0)
	for index, part := range parts {
		bitCount := 8
		if index == len(parts)-1 {
			bitCount = 32 - 8*index
		}
		value, err := strconv.ParseUint(part, 0, bitCount)
		if err != nil {
			return netip.Addr{}
		}
		address = address<<bitCount | uint32(value)
	}
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, address)))
}
