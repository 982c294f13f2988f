# A URL in a request's query picked its cell

**Found by** an independent tester of the clients (a model).

**How it showed.** `POST http:/a/do?u=http://h/b/do` got 200, and wrote to cell `b`. A proxy that checks the path would have seen cell `a`.

**Cause.** A target that does not start with a slash is a whole URL, and the gateway took its host to begin at the first `://`, wherever that was. `net/http` lets through a URL without a host.

**Fix.** The `://` must end the scheme. Otherwise the request gets 400, as `http:/a/do` always did.

| option | why not |
| --- | --- |
| Serve it from cell `a` | An `http` URL without a host is invalid, and no client that works today sends one. |

**Cost.** None.

**Test.** `TestCellOf` in `internal/gateway`.
