package admin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"
)

const (
	requestTimeout  = 5 * time.Second
	maxResponseSize = 16 << 20
)

// directTransport ignores HTTP_PROXY, which may point at the node that is being asked.
var directTransport = &http.Transport{DisableKeepAlives: true}

// SendRequest returns the response body of the admin port at address. Any status but 200 is an error.
func SendRequest(ctx context.Context, method string, address netip.AddrPort, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address.String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := directTransport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("no node answers at admin address %s: %w", address, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if string(bytes.TrimSpace(body)) == ErrStarting.Error() {
		return nil, fmt.Errorf("admin address %s: %w", address, ErrStarting)
	} else if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %.200s", method, request.URL, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
