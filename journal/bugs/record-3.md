# record-3: an idle plain HTTP connection was neither closed nor read

Found by the tester who checked a record of requests. An earlier origin had answered without reading a body. After the idle timeout, the client's next request got no response, EOF or reset. The fixes of proxy-6 and ending-4 had caused this.

**Cause.** The idle close waited for that body's delivery.

**Fix.** Only a client that has half-closed takes EOF as proof of delivery, so the idle close does not wait. The body continues, and its loss would be logged.

**Tests.** `TestIdleCloseDoesNotWaitForAnUnreadBody`.
