# Previews have a domain of their own

## The problem

A preview was served at `NAME.FLEET.DOMAIN`, under its parent's name. The manual advises a cookie with a `Domain` for reaching other cells, and [a browser sent such a cookie to every preview](bug-preview-gets-parents-cookies.md) (K3.6).
So anyone who could open a pull request got the session of whoever opened its preview. The preview's scripts could also set cookies for the parent, which no gateway sees.

## The rule

A preview is served only at `NAME.FLEET.PREVIEW-DOMAIN`, and that domain shares no registrable domain with any fleet. The browser then keeps the two apart by itself. A parent's cookies are passed on unchanged.

| option | result |
| --- | --- |
| Drop the `Domain` of the parent's cookies. | Built once, and undone. In Chromium a user stayed logged in after a logout, in three ways. |
| Withhold cookies from the preview, unless they have its mark. | Not built. Its page could still read them and set the parent's. |
| A sibling name, such as `previews.example.com` beside `cells.example.com`. | Not built. A cookie for `example.com` reaches both, and a preview's script can set one. |
| Keep the old addresses for a while, or redirect them. | Not built. To serve them is the bug. A redirect would do no harm, but would be code that exists only for old links. |
| One label, `NAME--FLEET`, so that one wildcard certificate covers all previews. | Not built. Either name may have two hyphens, and together they may pass a label's 63 bytes. |
| **A domain of their own.** | Built. Operators need a second domain and certificate, and each preview's address changes. |

The host name is the only way to address a preview: no path or header picks a fleet. `protocol/address` has the whole mapping, for gateways, the leader and commands.

## Where it is checked

| what | when | how |
| --- | --- | --- |
| The cluster's domain | A cluster file is made or read. | It is refused. |
| A fleet's own domain, or a new fleet's name | `sluice apply` | It is refused. |
| A name that a fleet had before the cluster file named the previews' domain | `preview create`, and each second at a gateway that has requests for previews | All previews are refused. The fleet goes on serving. |

The last row was not in the plan. An operator adds the key to a cluster whose fleets have domains already, and a role that reads the file knows no fleet. Refusing the fleet's domain would have turned a slip into an outage.
A gateway checks the fleets that it knows. One that has never heard a leader knows only those that it has been asked for.

Registrable domains come from `golang.org/x/net/publicsuffix`, whose list is as old as the build. Comparing the two registrable domains is not enough: `x.s3.amazonaws.com` has its own, and still lies under `amazonaws.com`. So neither name may lie under the other's.

## The default

`sluice up` uses `previews.localhost`. Browsers and curl take any name under `localhost` for their own machine, and `localhost` counts as a public suffix. So `bank.localhost` and `previews.localhost` are different sites.
That needed trying: in Chromium and in curl, a cookie with `Domain=localhost` from the parent was refused, and in Chromium so was one from the preview's script. The price is that no new fleet there can be named `previews`.

## Context files do not have it

The first plan put the domain in context files, beside the cluster's. Every operator's and every job's file would then have needed an edit, and a command of 0.5.0 refuses a key that it does not know.
The leader tells it in the answer by which a client finds the leader, so it costs no call.

## What is left

Previews share a registrable domain with each other. A gateway drops the `Domain` of their `Set-Cookie` lines, but a script can still set a cookie for all of them. They all belong to whoever can open a pull request.

**Tests.** `TestAPreviewAndItsParentShareNoCookie` runs Chromium and curl against `sluice up`. `TestAPreviewIsServedOnlyUnderADomainThatIsApartFromEveryFleets` and `TestNoPreviewIsMadeWithoutADomainThatIsApartFromEveryFleets` test the refusals.

A second reader (a model) ran the first, and upgraded a cluster of 0.5.0 that had a preview. The old address gave 404 from the upgraded gateway on, and the new one had the preview's data once the cluster file named the domain.
