package contact

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"lirra.example/lirra/internal/identity"
)

const (
	dnsPrefix = "dns:"
	// maxZoneLength leaves a query room for a fragment of fragmentSize bytes.
	maxZoneLength = 64
)

var zonePattern = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]*[a-z0-9])?\.)+[a-z][a-z0-9-]*$`)

// carrier transports one sealed request to a directory, and returns the sealed response.
type carrier interface {
	exchangeMessages(ctx context.Context, client *Client, request []byte) ([]byte, error)
}

func parseCarrier(text string) (carrier, error) {
	if zone, isDNS := strings.CutPrefix(text, dnsPrefix); isDNS {
		if len(zone) > maxZoneLength || !zonePattern.MatchString(zone) {
			return nil, fmt.Errorf("carrier %.300q: the zone must be a domain name of at most %d characters, in lower case and without a final dot", text, maxZoneLength)
		}
		return dnsCarrier(zone), nil
	}
	if address, err := url.Parse(text); err != nil || address.Scheme != "https" || address.Hostname() == "" || !isValidPort(address.Port()) ||
		strings.ContainsFunc(text, unicode.IsSpace) || len(text) > identity.MaxCarrierLength {
		return nil, fmt.Errorf("carrier %.300q must be https://HOST/PATH or dns:ZONE, with a valid port, no white space and at most %d characters", text, identity.MaxCarrierLength)
	}
	return httpsCarrier(text), nil
}

func isValidPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return text == "" || err == nil && port > 0
}

// CheckCarrier returns an error unless text names a carrier that this release can use.
func CheckCarrier(text string) error {
	_, err := parseCarrier(text)
	return err
}

// ListZones returns the zones of the DNS carriers among carriers.
func ListZones(carriers []string) (zones []string) {
	for _, text := range carriers {
		parsed, _ := parseCarrier(text) // A later release may add other kinds.
		if zone, isDNS := parsed.(dnsCarrier); isDNS {
			zones = append(zones, string(zone))
		}
	}
	return zones
}

// httpsCarrier is the URL of a front that passes a POST on to a directory's discovery.ContactPath.
type httpsCarrier string

func (c httpsCarrier) exchangeMessages(ctx context.Context, client *Client, sealed []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(c), bytes.NewReader(sealed))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := client.Fronts.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the front answered with status %d", response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
}
