# K3.5: A preview reached its parent through a balancer

**Found by** a reading of the manual (a model).

**How it showed.** A balancer stood before a gateway, at an address that the preview's list allowed. The preview called it, and read a note of its parent's.

**Cause.** A host closed the addresses of the cluster's processes, and that of a made-up name under the cluster's domain. The parent's real names were refused as names, but never looked up.
So a balancer stayed open if there was no wildcard record, or if only one of the fleet's own domains led to it.

**Fix.** The order that starts a preview has all of its parent's names. The host looks them up as often as the cluster's, and closes their addresses. While the name under the cluster's domain has never been looked up, the preview gets no connection.
At first that held for the fleet's own domains too, which [cut previews off](bug-broken-domain-cuts-previews-off.md).

**Cost.** A listed service that shares an address with the parent, as behind one CDN, is refused. It would carry a request with the parent's `Host` too.

**What is left.** A balancer or translation that none of those names leads to, as the host resolves them. Also a domain that was added since the preview last started or woke, and a machine's first 5 s.
To a host, such an address is like any listed server, and a listed server can always pass a request on. These were weighed and not built:

| option | verdict |
| --- | --- |
| Relay the preview's bytes, and check the name in them. | TLS hides `Host`, and a balancer need not compare it with the name in the handshake. |
| Have gateways refuse the hosts' addresses. | A balancer hides them, and fleets call each other from the same hosts. |
| First send each address a request for the parent, and see whether a gateway answers. | Every listed service, databases too, would get requests that nobody made. Silence proves nothing, and would have to count as a pass. |

What gets through is an ordinary client's request, with none of the parent's secrets.

**Tests.** `TestAPreviewCannotCallABalancerThatANameOfItsParentLeadsTo`. `TestK3_5APreviewReachesItsParentThroughAListedBalancer` shows what is left.
