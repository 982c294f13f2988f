# K3.5: A preview reached its parent through a balancer

**Found by** a reading of the manual (a model).

**How it showed.** A balancer stood before a gateway, at an address that the preview's list allowed. The preview called it, and read a note of its parent's.

**Cause.** A host closed the addresses of the cluster's processes, and that of a made-up name under the cluster's domain. The parent's real names were refused as names, but never looked up.
So a balancer stayed open if there was no wildcard record, or if only one of the fleet's own domains led to it.

**Fix.** The order that starts a preview has all of its parent's names. The host looks them up as often as the cluster's, and closes their addresses. While the name under the cluster's domain has never been looked up, the preview gets no connection.
At first that held for the fleet's own domains too, which [cut previews off](bug-broken-domain-cuts-previews-off.md).

**Cost.** A listed service that shares an address with the parent, as behind one CDN, is refused. It would carry a request with the parent's `Host` too.

**A second fix.** A domain that the parent gained while a preview ran stayed open until the preview next started. The host now reads the parent's record with each look at the cluster's addresses, so such a domain is closed within 5 s.
That is one more read every 2.5 s for a preview that makes calls. The names and addresses of [the previews' own domain](preview-domain.md) are closed too, since they lead to the same gateways.

**The rest has no fix.** It is a balancer or translation that none of those names leads to, as the host resolves them, and a machine's or a domain's first 5 s.
Take two listed servers, one that answers by itself and one that passes the request to a gateway. The host sees the same address, and under TLS the same bytes, so it must connect to both or to neither.
The gateway sees a request from that server, the same as when a user has sent it. Whatever mark the preview's library adds, a hostile program leaves out. So neither end can refuse the one and allow the other, and only an empty list is sure.
A listed server can equally pass a request to a new machine, so closing its first 5 s would gain nothing. These were weighed and not built:

| option | verdict |
| --- | --- |
| Relay the preview's bytes, and check the name in them. | TLS hides `Host`, and a balancer need not compare it with the name in the handshake. |
| Have gateways refuse the hosts' addresses. | A balancer hides them, and fleets call each other from the same hosts. |
| First send each address a request for the parent, and see whether a gateway answers. | Every listed service, databases too, would get requests that nobody made. Silence proves nothing, and would have to count as a pass. |

What gets through is an ordinary client's request, with none of the parent's secrets.

A second reader (a model) checked the proof on paper. Even a host that opened the preview's TLS would not close it, since a listed server can set `Host` itself.

**Tests.** `TestAPreviewCannotCallABalancerThatANameOfItsParentLeadsTo`.
