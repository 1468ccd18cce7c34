package portmap

import (
	"context"
	"errors"
	"fmt"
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
)

var serviceTypes = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

// upnpClient maps the same external port as the internal one: senders are given
// the source port that the gateway observes, which most routers preserve.
type upnpClient struct {
	router  Router
	port    uint16
	service *goupnp.Service
	localIP string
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
		root, err := goupnp.DeviceByURLCtx(ctx, location)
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
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return c.service.NewSOAPClient().PerformActionCtx(ctx, c.service.ServiceType, action, arguments, nil)
}

func (c *upnpClient) addMapping(ctx context.Context) (Result, time.Duration) {
	if c.service == nil {
		if err := c.discoverService(ctx); err != nil {
			return Result{Err: err}, 0
		}
	}
	port := fmt.Sprint(c.port)
	arguments := &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort               string
		NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
	}{"", port, "UDP", port, c.localIP, "1", "Lirra relay", fmt.Sprint(int(leaseDuration.Seconds()))}
	err := c.performAction(ctx, "AddPortMapping", arguments)
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && fault.Detail.UPnPError.Errorcode == codeOnlyPermanentLeases {
		arguments.NewLeaseDuration = "0"
		err = c.performAction(ctx, "AddPortMapping", arguments)
	}
	if err != nil {
		return Result{Err: err}, 0
	}
	return Result{Protocol: "UPnP", ExternalPort: c.port}, leaseDuration
}

func (c *upnpClient) deleteMapping(ctx context.Context) error {
	arguments := &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", fmt.Sprint(c.port), "UDP"}
	if err := c.performAction(ctx, "DeletePortMapping", arguments); err != nil {
		return fmt.Errorf("delete UPnP mapping of port %d: %w", c.port, err)
	}
	return nil
}
