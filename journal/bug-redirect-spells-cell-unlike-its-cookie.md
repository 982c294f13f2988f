# A redirect lost the cookie of a cell that is named by an e-mail address

**Found by** a tester (a model).

**How it showed.** `/ada@example.com/login` set a cookie for `/ada@example.com`, and redirected to `/ada%40example.com/home`. The client sent no cookie there, so signing in ended in 401.

**Cause.** TypeScript's library spells the cell with `encodeURIComponent`, and the node spells a cookie's path as the client did.

**Fix.** The node gives a full URL in the request's own cell the client's spelling. The library does not know that spelling, and this way Go apps are covered too. It cost nothing.

**Test.** `TestARedirectSpellsItsCellAsItsCookiesDo`.
