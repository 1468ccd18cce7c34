package portmap

import (
	"context"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

type natpmpClient struct {
	client                     *natpmp.Client
	protocol                   string
	internalPort, externalPort uint16
}

func newNATPMPClient(router Router, request Request, externalPort uint16) *natpmpClient {
	return &natpmpClient{natpmp.NewClientWithTimeout(router.Address.AsSlice(), requestTimeout), strings.ToLower(string(request.Protocol)), request.Port, externalPort}
}

func (*natpmpClient) getName() string { return "NAT-PMP" }

func (c *natpmpClient) addMapping(context.Context) (grant, error) {
	granted, err := c.client.AddPortMappingWithDuration(c.protocol, int(c.internalPort), int(c.externalPort), leaseDuration)
	if err != nil {
		return grant{}, err
	}
	c.externalPort = granted.MappedExternalPort
	return grant{c.externalPort, time.Duration(granted.PortMappingLifetimeInSeconds) * time.Second, time.Duration(granted.SecondsSinceStartOfEpoc) * time.Second}, nil
}

func (c *natpmpClient) deleteMapping(context.Context) error {
	_, err := c.client.AddPortMapping(c.protocol, int(c.internalPort), 0, 0)
	return err
}
