package admin

import (
	"cmp"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// privateSuffixes are reserved for local use, so no web site can register a name under them.
var privateSuffixes = []string{".localhost", ".local", ".internal", ".home.arpa"}

// restrictAccess refuses the requests that another web site can make a browser send.
func restrictAccess(next http.Handler, hostNames []string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Frame-Options", "DENY")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		isPageRequest := request.Method == http.MethodGet && request.URL.Path == "/"
		switch {
		case !isTrustedHost(request.Host, hostNames):
			http.Error(writer, "the Host header must be an IP address, a local name or a name in --admin-host", http.StatusForbidden)
		case !isPageRequest && isCrossOrigin(request):
			http.Error(writer, "cross-origin requests are refused", http.StatusForbidden)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}

// isTrustedHost prevents DNS rebinding, by which a web page would make same-origin requests to this port.
func isTrustedHost(authority string, hostNames []string) bool {
	host := wire.NormalizeHost((&url.URL{Host: authority}).Hostname())
	_, err := netip.ParseAddr(host)
	return err == nil || !strings.Contains(host, ".") ||
		slices.ContainsFunc(privateSuffixes, func(suffix string) bool { return strings.HasSuffix(host, suffix) }) ||
		slices.ContainsFunc(hostNames, func(name string) bool { return wire.NormalizeHost(name) == host })
}

// isCrossOrigin, unlike http.CrossOriginProtection, also covers GET, which can start a profile.
func isCrossOrigin(request *http.Request) bool {
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	if source := cmp.Or(request.Header.Get("Origin"), request.Referer()); source != "" {
		sourceURL, err := url.Parse(source)
		return err != nil || !strings.EqualFold(sourceURL.Host, request.Host)
	}
	// Browsers send Sec-Fetch-Site only to loopback and HTTPS, and a page can suppress the
	// other two headers. It cannot change the User-Agent of a cross-origin request.
	return strings.HasPrefix(request.URL.Path, profilePath) && strings.HasPrefix(request.UserAgent(), "Mozilla/")
}
