//go:build linux

package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

const clientPayloadSize = megabyte

// clientTest runs an unmodified program that must download payload through the proxy.
type clientTest struct {
	*testing.T
	programPath, proxyURL, homeDirectory string
	payload                              []byte
}

func testClients(t *testing.T, c *cluster) {
	fetchForwardedBytes := func() (total float64) {
		for _, relay := range c.relaysByID {
			total += clienttest.RequireValue(fetchMetric(t.Context(), relay, "lirra_relay_forwarded_bytes_total"))
		}
		return total
	}
	for program, run := range map[string]func(clientTest){"curl": fetchWithCurl, "git": cloneWithGit, "chromium": loadPageWithChromium} {
		for _, scheme := range []string{"socks5", "http"} {
			t.Run(program+"-"+scheme, func(t *testing.T) {
				programPath, err := exec.LookPath(program)
				if err != nil {
					t.Skip(err)
				}
				initialBytes := fetchForwardedBytes()
				run(clientTest{t, programPath, scheme + "://" + c.ProxyAddress.String(), t.TempDir(), clienttest.GenerateBytes(clientPayloadSize)})
				if forwarded := fetchForwardedBytes() - initialBytes; forwarded < clientPayloadSize {
					t.Errorf("the relays forwarded %v bytes, expected at least %d: the client bypassed the proxy", forwarded, clientPayloadSize)
				}
			})
		}
	}
}

// runProgram returns the standard output. The environment has no proxy settings or user configuration.
func (t clientTest) runProgram(arguments ...string) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, t.programPath, arguments...)
	command.Dir, command.Stderr, command.WaitDelay = t.homeDirectory, &diagnostics, processStopTimeout
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.homeDirectory, "GIT_CONFIG_NOSYSTEM=1"}
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, &diagnostics)
	}
	return output
}

func (t clientTest) writeFile(name string, content []byte) {
	if err := os.WriteFile(filepath.Join(t.homeDirectory, name), content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func (t clientTest) verifyPayload(actual []byte) {
	if !bytes.Equal(actual, t.payload) {
		t.Errorf("the %d received bytes differ from the %d served bytes", len(actual), len(t.payload))
	}
}

func fetchWithCurl(t clientTest) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(t.payload) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	t.writeFile("origin.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	t.verifyPayload(t.runProgram("-fsS", "--cacert", "origin.pem", "--proxy", t.proxyURL, server.URL))
}

func cloneWithGit(t clientTest) {
	t.runProgram("init", "source")
	t.writeFile("source/payload", t.payload)
	t.runProgram("-C", "source", "add", "payload")
	t.runProgram("-C", "source", "-c", "user.name=Test", "-c", "user.email=test@lirra.example", "commit", "-m", "Add the payload")
	server := httptest.NewServer(&cgi.Handler{
		Path: t.programPath, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + t.homeDirectory, "GIT_HTTP_EXPORT_ALL=1"},
	})
	defer server.Close()
	t.runProgram("-c", "http.proxy="+t.proxyURL, "clone", server.URL+"/source", "clone")
	t.verifyPayload(clienttest.RequireValue(os.ReadFile(filepath.Join(t.homeDirectory, "clone", "payload"))))
}

// loadPageWithChromium serves the payload in scripts. The browser runs each only if its SHA-256 digest matches.
func loadPageWithChromium(t clientTest) {
	const scriptCount, partSize = 20, clientPayloadSize / 20
	page := []byte("<!doctype html><script>let count = 0</script>")
	for index := range scriptCount {
		name := fmt.Sprintf("%d.js", index)
		script := fmt.Appendf(nil, "document.title = 'verified ' + ++count // %x", t.payload[index*partSize:][:partSize])
		digest := sha256.Sum256(script)
		t.writeFile(name, script)
		page = fmt.Appendf(page, `<script src="%s" integrity="sha256-%s"></script>`, name, base64.StdEncoding.EncodeToString(digest[:]))
	}
	t.writeFile("index.html", page)
	server := httptest.NewServer(http.FileServer(http.Dir(t.homeDirectory)))
	defer server.Close()
	// Only loopback requests use the proxy, and no name resolves, so the browser's own requests reach no other host.
	document := t.runProgram("--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking",
		"--user-data-dir=profile", "--proxy-server="+t.proxyURL, "--proxy-bypass-list=*;<-loopback>",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--dump-dom", server.URL)
	if expected := fmt.Sprintf("<title>verified %d</title>", scriptCount); !bytes.Contains(document, []byte(expected)) {
		t.Errorf("the document lacks %s:\n%s", expected, document)
	}
}
