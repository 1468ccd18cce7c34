package deployment

import (
	"encoding/json"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
)

// Forward implements gateway.Forwarder. A manifest is answered in JSON, because those of a deployment are not signed.
func (g *Gateway) Forward(certificate identity.Certificate, request discovery.ForwardedRequest, done func(content []byte, err error)) {
	if g.OnForward != nil {
		g.OnForward(request)
	}
	client := &DirectoryClient{Deployment: g.deployment, Process: g.Process, User: certificate.User}
	if g.deployment.config.GetRegionDelay != nil {
		client.Latency = requestRoundTripCount * g.deployment.config.GetRegionDelay(g.region, g.deployment.Directories[0].region)
	}
	switch {
	case request.Kind == discovery.RequestManifest:
		done(json.Marshal(g.deployment.Manifest))
	case g.IsPartitioned:
		done(nil, errNoReplica)
	case request.Kind == discovery.RequestLookup:
		lookup, err := discovery.ParseLookupRequest(request.Body)
		if err != nil {
			done(nil, err)
			return
		}
		client.sendLookup(lookup, done)
	default:
		var batch discovery.IntroductionBatch
		err := json.Unmarshal(request.Body, &batch)
		client.Introduce(batch.Gateway, batch.Introductions)
		done(nil, err)
	}
}

// requestRoundTripCount covers the TCP handshake, the TLS handshake and the request.
const requestRoundTripCount = 3

// sendLookup calls done on c.Process with the directory's encoded answer.
func (c *DirectoryClient) sendLookup(request discovery.LookupRequest, done func(content []byte, err error)) {
	c.callReplica(c.Process.GetWorld(), c.FirstReplica, func(_ machine.Time, replica *Directory) {
		content, err := replica.answerLookup(c, request)
		replica.supervisor.GetWorld().Call(c.Process, c.Latency, func(machine.Time) { done(content, err) })
	})
}
