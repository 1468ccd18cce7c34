//go:build linux

package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"
	"time"
)

const (
	frontName   = "front.example"
	carrierZone = "t.carrier.example"
)

// startFront runs nginx with the configuration of docs/blocked-networks.md, and returns its certificate.
func (d *deployment) startFront(front publicHost) (certificate string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireSuccess(d.t, err)
	template := &x509.Certificate{DNSNames: []string{frontName}, NotAfter: time.Now().Add(time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireSuccess(d.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireSuccess(d.t, err)
	certificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
	front.writeFile("front.pem", certificate+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
	front.writeFile("nginx.conf", fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log access.log; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server {
				listen 443 ssl; ssl_certificate front.pem; ssl_certificate_key front.pem;
				location = /any/path { proxy_pass https://%s/v1/contact; proxy_ssl_protocols TLSv1.3; }
			}
		}`, d.directories[0].getAddress(directoryPort)))
	front.startProcess("nginx -p %s -c nginx.conf -e stderr", front.homeDirectory)
	front.waitForOutput(fmt.Sprintf("curl -sk https://%s/", front.ip), "nginx")
	return certificate
}

// startResolver runs a recursive resolver that minimizes its queries and randomizes their case. It asks no server but the directory.
func (d *deployment) startResolver(resolver, front publicHost) {
	resolver.writeFile("unbound.conf", fmt.Sprintf(`server:
		interface: %s
		access-control: 198.18.0.0/15 allow
		username: ""
		chroot: ""
		pidfile: ""
		use-syslog: no
		do-ip6: no
		module-config: "iterator"
		qname-minimisation-strict: yes
		use-caps-for-id: yes
		local-zone: "." refuse
		local-zone: "%s." transparent
		local-zone: "%s." static
		local-data: "%[3]s. A %s"
	stub-zone:
		name: "%[2]s."
		stub-addr: %[5]s
	stub-zone:
		name: "."
		stub-addr: %[5]s
	`, resolver.ip, carrierZone, frontName, front.ip, d.directories[0].ip))
	process := resolver.startProcess("unbound -d -c %s/unbound.conf", resolver.homeDirectory)
	resolver.waitForOutput("cat "+process.logPath, "start of service")
}

func TestFirstContactThroughACarrier(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		carrier   string
		blocksUDP bool
	}{{"front", false}, {"front", true}, {"resolver", false}} {
		t.Run(fmt.Sprintf("%s,blocksUDP=%t", test.carrier, test.blocksUDP), func(t *testing.T) {
			skipWithoutPrograms(t, "nginx", "unbound")
			d := newDeployment(newTopology(t), "eu", "eu")
			directory, front, resolver := d.directories[0], d.addPublicHost(), d.addPublicHost()
			d.operator.runScript("lirra network set-carriers directory-0 https://%s/any/path dns:%s", frontName, carrierZone)
			d.publishManifest()
			directory.waitForOutput("lirra status", "needs --dns-listen")
			directory.stopGracefully()
			directory.commandLine += fmt.Sprint(" --dns-listen ", directory.getAddress(53))
			directory.startNode()
			d.startResolver(resolver, front)

			startRelays := func() (relays []*process) {
				for range 4 {
					relays = append(relays, d.addPublicHost().startProcess("lirra relay --network %s", d.getNetworkString()))
				}
				directory.waitForOutput("curl -s 127.0.0.1:7483/metrics", "\nlirra_directory_relays 4\n")
				return relays
			}
			relays, user := startRelays(), d.addPrivateHost(coneNAT)
			user.setNameServer(resolver.ip)
			user.writeFile("roots.pem", d.startFront(front))
			user.environment = append(user.environment, "SSL_CERT_FILE=roots.pem")
			switch d.blockOperator(user); {
			case test.carrier == "resolver":
				user.filterWAN("", fmt.Sprintf("ip daddr %s drop", front.ip))
			case test.blocksUDP:
				user.filterWAN("", "udp dport != 53 drop")
				fallthrough
			default:
				directory.filterWAN("th dport 53 drop", "")
			}
			commandLine := "lirra sender --invitation " + d.operator.runScript("lirra network invite user")
			sender := user.startProcess("%s", commandLine)
			d.waitForService(user, "the first start")

			sender.stopGracefully()
			for _, relay := range relays {
				relay.stopGracefully()
			}
			directory.waitForOutput("curl -s 127.0.0.1:7483/metrics", "\nlirra_directory_relays 0\n")
			startRelays()
			sender = user.startProcess("%s", commandLine)
			d.waitForService(user, "a restart without any known relay")
			requireText(t, sender.readLog(), "a carrier has reached a directory")
			if usedFront := strings.Contains(front.readFile("access.log"), `"POST /any/path HTTP/1.1" 200`); usedFront != (test.carrier == "front") {
				t.Errorf("the front's log is %q", front.readFile("access.log"))
			}
		})
	}
}

func TestUnblockedSenderUsesNoCarrier(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	front, user := d.addPublicHost(), d.addPublicHost().host
	front.filterWAN("tcp dport 443 counter", "")
	for carrier, expected := range map[string]string{"http://" + frontName: "must be https://HOST/PATH or dns:ZONE", "dns:a.example dns:a.example": "already has"} {
		d.operator.requireFailure("lirra network set-carriers directory-0 "+carrier, expected)
	}
	d.operator.runScript("lirra network set-carriers directory-0 https://%s/", front.ip)
	d.publishManifest()
	sender := d.startSender(user, "")
	requireText(t, strings.Join(sender.command.Args, " "), "lirra-invitation-3-")
	requireText(t, d.operator.runScript("lirra network invite short --entry-relays=false"), "lirra-invitation-3-")
	requireText(t, d.getNetworkString(), "lirra-network-2-")
	time.Sleep(5 * time.Second) // A first contact is due before then.
	requireText(t, front.runScript("nft list ruleset"), "counter packets 0 ")
	d.operator.runScript("lirra network set-carriers directory-0")
	requireText(t, d.operator.runScript("lirra network invite other --entry-relays=false"), "lirra-invitation-2-")
}
