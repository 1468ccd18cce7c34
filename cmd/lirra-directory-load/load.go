//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

const cachedUserCount = 50_000

type generator struct {
	options     options
	network     *network
	server      *serverProcess
	tlsConfig   *tls.Config
	random      *rand.Rand
	cachedUsers []string
}

type lookup struct {
	scheduledAt   time.Time
	authorization string
	request       discovery.LookupRequest
}

func newGenerator(o options, network *network, server *serverProcess) *generator {
	return &generator{
		options: o, network: network, server: server, random: rand.New(rand.NewPCG(0, o.seed)),
		tlsConfig:   discovery.NewPinnedTLSConfig(network.manifest.Directories[0].SigningKey),
		cachedUsers: network.issueAuthorizations(1 + int(cachedUserCount*o.scale)),
	}
}

// runCase offers Poisson arrivals, and times each lookup from its scheduled arrival.
func (g *generator) runCase(ctx context.Context, current loadCase, duration time.Duration) *result {
	warmUp := duration / 5
	lookupCount := 1 + int(current.lookupRate*(warmUp+duration).Seconds())
	users := g.cachedUsers
	if current.usesNewUsers {
		users = g.network.issueAuthorizations(lookupCount)
	}
	// The queue holds the whole schedule, so a slow server never delays an arrival.
	queue, measured := make(chan lookup, lookupCount), &result{loadCase: current}
	measured.latencies, measured.startDelays = make([]time.Duration, 0, lookupCount), make([]time.Duration, 0, lookupCount)
	arrival := time.Now()
	measureFrom := arrival.Add(warmUp)
	var group sync.WaitGroup
	for index := range 1 + int(float64(g.options.clientCount)*g.options.scale) {
		group.Go(func() {
			client := newClient(index, g.server.address, g.tlsConfig, current.usesNewConnections)
			defer client.closeConnection()
			for next := range queue {
				startDelay := time.Since(next.scheduledAt)
				err := client.sendLookup(next)
				if next.scheduledAt.After(measureFrom) {
					measured.recordLookup(startDelay, time.Since(next.scheduledAt), err)
				}
				if current.usesNewConnections {
					client.closeConnection()
				}
			}
		})
	}
	var initialCPUTime time.Duration
	group.Go(func() {
		time.Sleep(time.Until(measureFrom))
		initialCPUTime = g.server.getCPUTime()
	})
	for index := 0; index < lookupCount && ctx.Err() == nil; index++ {
		arrival = arrival.Add(time.Duration(g.random.ExpFloat64() / current.lookupRate * float64(time.Second)))
		time.Sleep(time.Until(arrival))
		queue <- lookup{arrival, users[index%len(users)], discovery.LookupRequest{
			Gateway: wire.GatewayID(1 + g.random.IntN(len(g.network.gatewayKeys))), Reachability: wire.Reachability(g.random.IntN(4)),
		}}
	}
	close(queue)
	group.Wait()
	measured.cpuTime, measured.duration = g.server.getCPUTime()-initialCPUTime, time.Since(measureFrom)
	return measured
}
