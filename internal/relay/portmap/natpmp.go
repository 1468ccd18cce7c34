package portmap

import (
	"context"
	"fmt"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

type natpmpClient struct {
	client                     *natpmp.Client
	internalPort, externalPort uint16
}

func newNATPMPClient(router Router, port uint16) *natpmpClient {
	return &natpmpClient{natpmp.NewClientWithTimeout(router.Address.AsSlice(), requestTimeout), port, port}
}

func (c *natpmpClient) addMapping(context.Context) (Result, time.Duration) {
	granted, err := c.client.AddPortMappingWithDuration("udp", int(c.internalPort), int(c.externalPort), leaseDuration)
	if err != nil {
		return Result{Err: err}, 0
	}
	c.externalPort = granted.MappedExternalPort
	return Result{Protocol: "NAT-PMP", ExternalPort: c.externalPort}, min(time.Duration(granted.PortMappingLifetimeInSeconds)*time.Second, leaseDuration)
}

func (c *natpmpClient) deleteMapping(context.Context) error {
	if _, err := c.client.AddPortMapping("udp", int(c.internalPort), 0, 0); err != nil {
		return fmt.Errorf("delete NAT-PMP mapping of port %d: %w", c.internalPort, err)
	}
	return nil
}
