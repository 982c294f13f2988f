# A parent's broken domain cut its previews off

**Found by** an independent tester of the fixes to leaks (a model). It came with [the fix of K3.5](bug-preview-reaches-parents-balancer.md), and no release had it.

**How it showed.** One of the parent's own domains got SERVFAIL. A new preview could call nothing on its list, not even an address.

**Cause.** The host refused every call until it had looked up each of the parent's names. That suits the cluster's names, but a fleet's domain may be a customer's, and broken for good.

**Fix.** Such a domain gets 2 s. If its lookup fails, it leads where it last did since the preview started or woke, or else nowhere. The other names' addresses stay closed. A failure for a name under the cluster's domain still refuses calls.
Letting only listed addresses through was weighed. It would have left every listed name cut off.

**Cost.** K3.5 is a little wider: a balancer that the list allows is open if only a domain that the host has not managed to look up leads there. It was open in 0.4.0 too. While a domain's lookups hang, calls can wait seconds for them.

**Test.** `TestAPreviewCannotCallABalancerThatANameOfItsParentLeadsTo`.
