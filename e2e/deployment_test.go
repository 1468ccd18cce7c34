//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"lirra.example/lirra/internal/app/localnet"
)

const (
	gatewayPort         = 7400
	directoryPort       = 7443
	defaultProxyAddress = "127.0.0.1:1080"
	manifestPath        = ".config/lirra/network/manifest.json"
	statusScript        = "lirra status --json"
	readyField          = `"ready":true`
)

// deployment is a network that is set up as docs/operator-guide.md describes.
type deployment struct {
	*topology
	// operator holds the root key and has no network interface.
	operator              *host
	origin                publicHost
	gateways, directories []*operatorNode
	relayCount            int
}

type operatorNode struct {
	publicHost
	*process
	commandLine string
}

// newDeployment starts one directory, and one gateway per region.
func newDeployment(network *topology, regions ...string) *deployment {
	d := &deployment{topology: network, operator: network.createHost(), origin: network.addPublicHost()}
	d.origin.startOrigin(d.origin.getAddress(80).String())
	d.operator.runScript("lirra network init")
	d.addDirectory()
	for _, region := range regions {
		d.addGateway(region, "")
	}
	return d
}

func (h *host) startOrigin(address string) (baseURL string) {
	listener := h.listenTCP(address)
	go func() { _ = http.Serve(listener, localnet.NewOriginHandler()) }()
	return "http://" + listener.Addr().String()
}

func (n *operatorNode) startNode() {
	n.process = n.startProcess("%s", n.commandLine)
	n.waitForOutput(statusScript, `"role"`)
}

func (d *deployment) publishManifest() {
	online := d.directories[len(d.directories)-1]
	online.writeFile("new-manifest.json", d.operator.readFile(manifestPath))
	online.runScript("lirra network publish --manifest new-manifest.json")
}

func (d *deployment) listAddresses(node *operatorNode, port uint16) string {
	if d.dualStackPorts[port] {
		return fmt.Sprintf("%s,[%s]:%d", node.getAddress(port), d.addIPv6Link(node.host), port)
	}
	return node.getAddress(port).String()
}

func (d *deployment) addDirectory() *operatorNode {
	node := &operatorNode{publicHost: d.addPublicHost(), commandLine: "lirra directory --manifest manifest.json"}
	d.operator.runScript("lirra network add-directory directory-%d --address '%s' --key %s",
		len(d.directories), d.listAddresses(node, directoryPort), node.runScript("lirra directory key"))
	d.directories = append(d.directories, node)
	node.writeFile("manifest.json", d.operator.readFile(manifestPath))
	node.startNode()
	d.publishManifest()
	return node
}

func (d *deployment) addGateway(region, flags string) *operatorNode {
	node := &operatorNode{publicHost: d.addPublicHost()}
	node.commandLine = fmt.Sprintf("lirra gateway --network %s --loops 2 --egress-allow %s %s", d.getNetworkString(), d.origin.ip, flags)
	d.operator.runScript("lirra network add-gateway gateway-%d --region %s --address '%s' --key %s",
		len(d.gateways), region, d.listAddresses(node, gatewayPort), node.runScript("lirra gateway key"))
	d.gateways = append(d.gateways, node)
	d.publishManifest()
	node.startNode()
	node.waitForOutput(statusScript, readyField)
	return node
}

func (d *deployment) getNetworkString() string {
	return d.operator.runScript("lirra network show --string")
}

// startRelays runs a relay on each host, and waits until a directory lists all of them.
func (d *deployment) startRelays(hosts ...*host) {
	for _, volunteer := range hosts {
		volunteer.startProcess("lirra relay --network %s --rate 8Mbit", d.getNetworkString())
	}
	for _, volunteer := range hosts {
		volunteer.waitForOutput(statusScript, readyField)
	}
	d.relayCount += len(hosts)
	d.directories[0].waitForOutput("curl -s 127.0.0.1:7483/metrics", fmt.Sprintf("\nlirra_directory_relays %d\n", d.relayCount))
}

func (d *deployment) startPublicRelays(count int) {
	hosts := make([]*host, count)
	for index := range hosts {
		hosts[index] = d.addPublicHost().host
	}
	d.startRelays(hosts...)
}

// startSender invites a user, who is named after the host's namespace, and waits until the sender is connected.
func (d *deployment) startSender(user *host, flags string) *process {
	sender := user.startProcess("lirra sender --invitation %s %s", d.operator.runScript("lirra network invite %s", user.namespace), flags)
	d.t.Logf("the sender connected in %v", user.waitForOutput(statusScript, readyField))
	return sender
}

func (d *deployment) buildURL(size string) string {
	return fmt.Sprintf("http://%s/bytes/%s", d.origin.getAddress(80), size)
}

// downloadPayload fetches size bytes from the origin through user's sender, and verifies them.
func (d *deployment) downloadPayload(user *host, size string) error {
	return user.downloadURL(defaultProxyAddress, d.buildURL(size))
}

// openEndlessFlow returns the response of a download that cannot finish during a test.
func (d *deployment) openEndlessFlow(user *host) io.Reader {
	response, err := user.openURL(defaultProxyAddress, d.buildURL("1TB"))
	requireSuccess(d.t, err)
	d.t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body
}

func (h *host) openURL(proxyAddress, target string) (*http.Response, error) {
	client := http.Client{Timeout: stepTimeout, Transport: &http.Transport{
		Proxy: http.ProxyURL(&url.URL{Scheme: "socks5h", Host: proxyAddress}), DialContext: h.dialAddress, DisableKeepAlives: true,
	}}
	return client.Get(target)
}

func (h *host) downloadURL(proxyAddress, target string) error {
	response, err := h.openURL(proxyAddress, target)
	if err != nil {
		return err
	}
	return verifyPayload(response)
}

func verifyPayload(response *http.Response) error {
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("after %d of %d bytes: %w", len(received), response.ContentLength, err)
	}
	expected, err := io.ReadAll(io.LimitReader(localnet.NewPayloadReader(), response.ContentLength))
	if len(received) == 0 || !bytes.Equal(received, expected) {
		return fmt.Errorf("status %s: the %d received bytes are not the origin's payload", response.Status, len(received))
	}
	return err
}
