# Tigris under another name was not asked for consistency (KN7)

**Found by** reading, when the header was added.

**How it showed.** Behind a domain of one's own, requests lacked `X-Tigris-Consistent`. Leases rest on consistency across regions, and no probe from one machine can see its lack.

**Cause.** The header went only to hosts whose names were Tigris's.

**Fix.** Every request has it. It is unsigned, and in no other store's prefix. Knowing Tigris by its answers would have left the first request out, and a proxy may rewrite those.

**Cost.** 27 bytes a request. Tigris has still not been run. One of its pages promises consistency for the header, and another goes only by the bucket's type of location.

**Tests.** `TestTigrisIsAskedForConsistencyUnderAnyName`.
