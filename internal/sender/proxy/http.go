package proxy

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"lirra.example/lirra/internal/sender/proxy/httpframe"
	"lirra.example/lirra/internal/wire"
)

const connectReply = "HTTP/1.1 200 Connection established\r\n\r\n"

// absoluteURLPattern captures the "s" of a secure scheme, the host, the port, and the rest of the URL.
var absoluteURLPattern = regexp.MustCompile(`(?i)^(?:http|ws)(s?)://(?:[^/?#]*@)?(\[[^\]/]+\]|[^:/?#]+)(?::([^/?#]*))?([/?#].*)?$`)

// requestStartPattern matches the line of every request that the proxy would forward, and the start of one with a usual method.
var requestStartPattern = regexp.MustCompile(`^\s*(?:(?i:(?:CONNECT[ \t]|\S+[ \t]+(?:http|ws)s?://).*[ \t]HTTP/\d)|[A-Z]+ (?:http|ws)s?://\S*$)`)

// bareIPv6Pattern matches an IPv6 address and port without brackets, as the http.client of Python 3.11.7 sends them.
var bareIPv6Pattern = regexp.MustCompile(`^([[:xdigit:]]*:[[:xdigit:]]*:[[:xdigit:]:.]*)(:\d+)$`)

// statusError is a request that the proxy itself refuses.
type statusError struct {
	status int
	cause  string
}

func (e statusError) Error() string { return http.StatusText(e.status) + ": " + e.cause }

// httpOrigin identifies the connection that a request needs.
type httpOrigin struct {
	target  wire.Target
	usesTLS bool
}

// proxyRequest is a request in the form in which its origin receives it.
type proxyRequest struct {
	httpframe.Request
	origin httpOrigin
	// awaitsContinue means that the application withholds its body until it gets a status.
	awaitsContinue bool
}

// readRequest reads and authenticates the head of one request. Its error is a statusError.
func (s *Server) readRequest(reader *bufio.Reader) (request proxyRequest, err error) {
	head, err := httpframe.ReadHead(reader)
	if err == nil {
		request.Request, err = httpframe.ParseRequest(head)
	}
	if err == nil && !s.isAuthorized(head) {
		return request, statusError{http.StatusProxyAuthRequired, "the proxy requires a valid username and password"}
	}
	if err == nil {
		err = request.convertToOriginForm()
	}
	if err == nil {
		request.awaitsContinue = request.BodyLength != 0 && reader.Buffered() == 0 && request.HasToken("Expect", "100-continue")
		return request, nil
	}
	s.malformedCount.Add(1)
	if errors.Is(err, httpframe.ErrHeadTooLarge) {
		return request, statusError{http.StatusRequestHeaderFieldsTooLarge, err.Error()}
	}
	return request, statusError{http.StatusBadRequest, err.Error()}
}

// convertToOriginForm sets the origin, and removes exactly what a client addresses to the proxy.
func (r *proxyRequest) convertToOriginForm() (err error) {
	if r.Method == http.MethodConnect {
		r.origin.target, err = wire.ParseTarget(bareIPv6Pattern.ReplaceAllString(r.Target, "[$1]$2"))
		return err
	}
	match := absoluteURLPattern.FindStringSubmatch(r.Target)
	if match == nil {
		return errors.New("this is a proxy: expected CONNECT or an absolute http:// or https:// URL")
	}
	host, port, path, defaultPort := match[2], match[3], match[4], "80"
	if r.origin.usesTLS = match[1] != ""; r.origin.usesTLS {
		defaultPort = "443"
	}
	if path == "" && r.Method == http.MethodOptions {
		path = "*"
	} else if !strings.HasPrefix(path, "/") {
		path = "/" + path
	}
	r.SetTarget(path)
	r.RemoveFields("Proxy-Authorization")
	r.RemoveFields("Proxy-Connection")
	if r.UpgradesHTTP() {
		r.RemoveFields("Upgrade")
	}
	if !r.HasField("Host") {
		r.AddField("Host", strings.TrimSuffix(host+":"+port, ":"))
	}
	r.origin.target, err = wire.ParseTarget(strings.ToLower(host) + ":" + cmp.Or(port, defaultPort))
	return err
}

func (s *Server) isAuthorized(head httpframe.Head) bool {
	// BasicAuth parses only the header Authorization.
	credentials, _ := head.FindValue("Proxy-Authorization")
	carrier := http.Request{Header: http.Header{"Authorization": {credentials}}}
	username, password, found := carrier.BasicAuth()
	return s.config.Password == "" || found && s.authenticate(username, password)
}

func encodeConnectOutcome(outcome error) []byte {
	if outcome != nil {
		return encodeHTTPFailure(outcome)
	}
	return []byte(connectReply)
}

// encodeHTTPFailure returns a response after which the connection must be closed.
func encodeHTTPFailure(err error) []byte {
	_, status := classifyFailure(err)
	if refusal, found := errors.AsType[statusError](err); found {
		status = refusal.status
	}
	fields, body := "Content-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\nConnection: close\r\n", "lirra: "+err.Error()+"\n"
	if status == http.StatusProxyAuthRequired {
		fields += "Proxy-Authenticate: Basic realm=\"Lirra\"\r\n"
	}
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n%sContent-Length: %d\r\n\r\n%s", status, http.StatusText(status), fields, len(body), body)
}
