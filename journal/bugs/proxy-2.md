# proxy-2: requests for other origins after an h2c upgrade

Found by the proxy tester. `curl --http2` upgraded its proxy connection at one origin, and then sent it the requests and credentials for another.

**Cause.** Any status 101 made the connection a tunnel, although the client had addressed that upgrade to the proxy.

**Fix.** The proxy removes `Upgrade` if it offers a transport for HTTP itself (h2c, HTTP, TLS). Status 101 without a forwarded offer resets the connection.

**Tests.** `TestProxyConnectionIsNotUpgradedToHTTP2`.

**Cost.** Such requests stay on HTTP/1.1.
