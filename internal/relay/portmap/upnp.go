package portmap

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
)

const (
	searchDuration  = 1500 * time.Millisecond
	searchSendCount = 2
	// codeOnlyPermanentLeases is the UPnP error of a router that cannot expire mappings.
	codeOnlyPermanentLeases = 725
	// codeConflict is the UPnP error for an external port that another host has. Up to maxConflictCount following ports are tried.
	codeConflict       = 718
	maxConflictCount   = 4
	maxDescriptionSize = 256 << 10
)

var serviceTypes = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

// routerClient ignores proxy settings and redirects, so that it contacts only the router.
var routerClient = http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Timeout:       requestTimeout,
}

type upnpClient struct {
	router       Router
	request      Request
	externalPort uint16
	service      *goupnp.Service
	localIP      string
}

func (c *upnpClient) isOnRouter(location *url.URL) bool {
	return location.Hostname() == c.router.Address.String()
}

func (c *upnpClient) searchDevices(ctx context.Context) ([]*http.Response, error) {
	// Connecting a UDP socket selects the source address and sends nothing.
	route, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.router.Address, ssdpPort)))
	if err != nil {
		return nil, err
	}
	defer route.Close()
	if c.localIP, _, err = net.SplitHostPort(route.LocalAddr().String()); err != nil {
		return nil, err
	}
	searcher, err := httpu.NewHTTPUClientAddr(c.localIP)
	if err != nil {
		return nil, err
	}
	defer searcher.Close()
	ctx, cancel := context.WithTimeout(ctx, searchDuration)
	defer cancel()
	host := c.router.SearchAddress.String()
	request := &http.Request{Method: "M-SEARCH", Host: host, URL: &url.URL{Opaque: "*"}, Header: http.Header{
		"HOST": {host}, "MAN": {`"ssdp:discover"`}, "MX": {"1"}, "ST": {"urn:schemas-upnp-org:device:InternetGatewayDevice:1"},
	}}
	return searcher.DoWithContext(request.WithContext(ctx), searchSendCount)
}

func fetchDescription(location *url.URL) (*goupnp.RootDevice, error) {
	response, err := routerClient.Get(location.String())
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	root := &goupnp.RootDevice{}
	if err := xml.NewDecoder(io.LimitReader(response.Body, maxDescriptionSize)).Decode(root); err != nil {
		return nil, fmt.Errorf("decode the router's description: %w", err)
	}
	base, err := location.Parse(root.URLBaseStr)
	if err == nil {
		root.SetURLBase(base)
	}
	return root, err
}

// discoverService ignores descriptions and services that are not on the router.
func (c *upnpClient) discoverService(ctx context.Context) error {
	responses, err := c.searchDevices(ctx)
	if err != nil {
		return err
	}
	failure := errors.New("the router did not answer the search")
	for _, response := range responses {
		location, err := response.Location()
		if err != nil || !c.isOnRouter(location) {
			continue
		}
		root, err := fetchDescription(location)
		if err != nil {
			return err
		}
		failure = errors.New("the router has no WAN connection service")
		for _, serviceType := range serviceTypes {
			for _, service := range root.Device.FindService(serviceType) {
				if c.isOnRouter(&service.ControlURL.URL) {
					c.service = service
					return nil
				}
			}
		}
	}
	return failure
}

// performAction is not interrupted by ctx, because the router might still apply the request.
func (c *upnpClient) performAction(ctx context.Context, action string, arguments any) error {
	client := c.service.NewSOAPClient()
	client.HTTPClient = routerClient
	return client.PerformActionCtx(context.WithoutCancel(ctx), c.service.ServiceType, action, arguments, nil)
}

func (*upnpClient) getName() string { return "UPnP" }

func (c *upnpClient) addMapping(ctx context.Context) (grant, error) {
	if c.service == nil {
		if err := c.discoverService(ctx); err != nil {
			return grant{}, err
		}
	}
	for lease, conflictCount := leaseDuration, 0; ; {
		err := c.performAction(ctx, "AddPortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort               string
			NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
		}{"", fmt.Sprint(c.externalPort), string(c.request.Protocol), fmt.Sprint(c.request.Port), c.localIP, "1", "Lirra relay", fmt.Sprint(int(lease.Seconds()))})
		switch fault, isFault := errors.AsType[*soap.SOAPFaultError](err); {
		case err == nil:
			return grant{externalPort: c.externalPort, lease: leaseDuration}, nil
		case isFault && fault.Detail.UPnPError.Errorcode == codeOnlyPermanentLeases && lease > 0:
			lease = 0
		case isFault && fault.Detail.UPnPError.Errorcode == codeConflict && conflictCount < maxConflictCount:
			c.externalPort, conflictCount = max(c.externalPort+1, 1024), conflictCount+1
		default:
			return grant{}, err
		}
	}
}

func (c *upnpClient) deleteMapping(ctx context.Context) error {
	return c.performAction(ctx, "DeletePortMapping", &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", fmt.Sprint(c.externalPort), string(c.request.Protocol)})
}
