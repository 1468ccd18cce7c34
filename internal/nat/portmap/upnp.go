package portmap

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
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
	codeConflict     = 718
	maxConflictCount = 4
	// codeNoSuchEntry is the UPnP error for a mapping that does not exist.
	codeNoSuchEntry    = 714
	maxServiceCount    = 8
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
	// service is nil until it has granted the mapping to this client.
	service *goupnp.Service
	// localIP is the target of the mapping.
	localIP string
}

func (c *upnpClient) isOnRouter(location *url.URL) bool {
	return location.Hostname() == c.router.Address.String()
}

func (c *upnpClient) searchDevices(ctx context.Context) ([]*http.Response, error) {
	localIP, err := c.router.findLocalIP()
	if err != nil {
		return nil, err
	}
	searcher, err := httpu.NewHTTPUClientAddr(localIP.String())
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

// discoverServices ignores descriptions and services that are not on the router.
func (c *upnpClient) discoverServices(ctx context.Context) (services []*goupnp.Service, err error) {
	responses, err := c.searchDevices(ctx)
	if err != nil {
		return nil, err
	}
	failure := errors.New("the router did not answer the search")
	for _, response := range responses {
		location, err := response.Location()
		if err != nil || !c.isOnRouter(location) {
			continue
		}
		root, err := fetchDescription(location)
		if err != nil {
			return nil, err
		}
		failure = errors.New("the router has no connected WAN connection service")
		for _, serviceType := range serviceTypes {
			for _, service := range root.Device.FindService(serviceType) {
				if c.isOnRouter(&service.ControlURL.URL) && len(services) < maxServiceCount {
					services = append(services, service)
				}
			}
		}
		if len(services) > 1 {
			services = slices.DeleteFunc(services, func(service *goupnp.Service) bool { return isDisconnected(ctx, service) })
		}
		if len(services) > 0 {
			return services, nil
		}
	}
	return nil, failure
}

// isDisconnected detects an unused WAN connection, which may accept mappings that have no effect.
func isDisconnected(ctx context.Context, service *goupnp.Service) bool {
	var status struct{ NewConnectionStatus string }
	err := performAction(ctx, service, "GetStatusInfo", nil, &status)
	return err == nil && status.NewConnectionStatus != "" && status.NewConnectionStatus != "Connected"
}

// performAction is not interrupted by ctx, because the router might still apply the request.
func performAction(ctx context.Context, service *goupnp.Service, action string, arguments, results any) error {
	client := service.NewSOAPClient()
	client.HTTPClient = routerClient
	return client.PerformActionCtx(context.WithoutCancel(ctx), service.ServiceType, action, arguments, results)
}

// getFaultCode returns the UPnP error code in err, or zero.
func getFaultCode(err error) int {
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}

func (*upnpClient) getName() string { return "UPnP" }

func (c *upnpClient) addMapping(ctx context.Context) (granted grant, err error) {
	if c.service != nil {
		return c.addMappingAt(ctx, c.service)
	}
	services, err := c.discoverServices(ctx)
	for _, service := range services {
		if granted, err = c.addMappingAt(ctx, service); err == nil {
			break
		}
	}
	return granted, err
}

func (c *upnpClient) addMappingAt(ctx context.Context, service *goupnp.Service) (grant, error) {
	for externalPort, lease, conflictCount := c.externalPort, leaseDuration, 0; ; {
		err := performAction(ctx, service, "AddPortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort               string
			NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
		}{"", fmt.Sprint(externalPort), string(c.request.Protocol), fmt.Sprint(c.request.Port), c.localIP, "1", c.request.Description, fmt.Sprint(int(lease.Seconds()))}, nil)
		switch code := getFaultCode(err); {
		case err == nil:
			c.service, c.externalPort = service, externalPort
			return grant{externalPort: externalPort, lease: leaseDuration}, nil
		case code == codeOnlyPermanentLeases && lease > 0:
			lease = 0
		case code == codeConflict && conflictCount < maxConflictCount:
			externalPort, conflictCount = max(externalPort+1, 1024), conflictCount+1
		default:
			return grant{}, err
		}
	}
}

func (c *upnpClient) deleteMapping(ctx context.Context) error {
	key := &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", fmt.Sprint(c.externalPort), string(c.request.Protocol)}
	deleteAt := func(service *goupnp.Service) error {
		// Another host may have got the port of a lost lease.
		var target struct{ NewInternalClient string }
		_ = performAction(ctx, service, "GetSpecificPortMappingEntry", key, &target) // Without an answer the lease's record applies.
		if cmp.Or(target.NewInternalClient, c.localIP) != c.localIP {
			return nil
		}
		if err := performAction(ctx, service, "DeletePortMapping", key, nil); getFaultCode(err) != codeNoSuchEntry {
			return err
		}
		return nil
	}
	if c.service != nil && deleteAt(c.service) == nil {
		return nil
	}
	// A restarted router may have another control URL.
	services, err := c.discoverServices(ctx)
	for _, service := range services {
		err = errors.Join(err, deleteAt(service))
	}
	return err
}
