# proxy-14: requests with two lengths were forwarded

Found by the proxy tester. A request with `Content-Length` and `Transfer-Encoding: chunked` reached its origin.

**Cause.** The parser returned at `chunked`, before it looked at the other field.

**Fix.** Status 400 for both fields together, for a coding other than chunked or outside HTTP/1.1, and for either field if it is folded or has white space around its name. A response with such a coding counts as ambiguous.

**Tests.** `TestRequestWithAmbiguousLengthGetsStatus400`.
