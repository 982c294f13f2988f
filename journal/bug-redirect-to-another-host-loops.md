# A keyed write that was redirected to another host never ran

**Found by** an independent tester of the clients (a model).

**How it showed.** A handler sent `www.example.test` to `example.test` with 308. The POST that followed got the same 308 again, and `send` ended in `UnknownOutcomeError`. 0.4.0 did the same.

**Cause.** A key's record covers the method, path, headers and body, but not the host or scheme. So the second request passed for a repeat of the first.

**A first fix** recorded a redirect for its host and scheme. A tester of it (a model) made it loop again behind a proxy that ends TLS, and with another cookie on the second host.

**Fix.** A redirect that wrote nothing is never replayed if it leads to the request's own path. The request runs again. A redirect that turns the request into a GET is still replayed: without that exception, a tester (a model) had a refused form pay on its repeat. A write's record covers neither host nor scheme, so a repeat by another name of the fleet gets the first answer.

**Test:** `TestAWriteMayFollowARedirectToTheSamePathElsewhere`.
