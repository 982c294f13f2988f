# A keyed write that was redirected to another host never ran

**Found by** an independent tester of the clients (a model).

**How it showed.** A handler sent `www.example.test` to `example.test` with 308. The POST that followed got the same 308 again, and `send` ended in `UnknownOutcomeError`. 0.4.0 did the same.

**Cause.** A key's record covers the method, path, headers and body, but not the host or scheme. So the second request passed for a repeat of the first.

**Fix.** A redirect that wrote nothing is recorded for its host and scheme, and a request to another runs. A write's record still covers neither, so a repeat by another name of the fleet gets the first answer.

**Test:** `TestAWriteMayFollowARedirectToTheSamePathElsewhere`.
