# proxy-5: a body that was executed as a request

Found by the proxy tester. After `Expect: 100-continue` and an early final status, a body that began with `DELETE http://` was dropped and executed at another origin.

**Cause.** The proxy guessed from the next bytes whether the client had omitted its body.

**Fix.** The content is not examined. After status 100, or once the body has begun, the bytes are the body. Otherwise HTTP lets the client do either, so the response gets `Connection: close`.
Further bytes are then the body after a success. After any other status they reach no origin, and the client gets a reset after the response.

**Tests.** `TestBodyAfterAnEarlyStatusIsNeverARequest`. It replaces the case "continue refused", which required the guess.

**Cost.** After such a status, the client needs a new connection. An NTLM handshake that announces a body with `Expect` and then omits it needs `CONNECT` or SOCKS.
