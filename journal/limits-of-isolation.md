# J7, J22, J23, J24: Where isolation ends, and why

These were found by reading the manual and the journal (a model). One was partly a bug. The rest are limits, and [the manual](../docs/security.md) states each.
Version 0.5.0 has since narrowed the one about [balancers](bug-preview-reaches-parents-balancer.md). An attempt at [cookies](bug-preview-gets-parents-cookies.md) failed.

## J24: a gateway's public address

A listed name can lead a preview to a machine that has just joined. The list of the cluster's addresses is up to 5 s old, but it was taken before the name's lookup, which
the name's owner can drag out for 15 s. It is now taken before each attempt: `TestAMachineThatJoinsDuringALookupIsNotDialled`.

The 5 s remain. None of these was built:

| option | verdict |
| --- | --- |
| A new gateway holds connections back until every host must know of it. | The preview's connection waits with the others, and is then served. |
| It closes them instead. | That refuses every client for 5 s at each start of a gateway, in clusters without previews too. |
| List the members afresh for each connection. | A preview could flood the store with listings, and a gateway serves before it has joined. |

Nor would any of them give "never". Behind a load balancer or address translation a gateway has public addresses that no process of the cluster knows. Only a firewall can close those.

## J7: a deployer's program

A fleet's program must read and write all of its cells, and call the network, so whoever can deploy has that fleet's data in any design. Keeping it from other fleets takes a user or
a sandbox for each, and credentials of its own on S3. Apps of fa2ef7c may start processes and read files, so that cannot be imposed on them. Every key is derived from the cluster file's secret,
so changing that means new keys in every running process. A token that outlives its maker is what a job's token needs when a person leaves, and `token list` shows who made each.

## J22: a hostile preview

- **Storage on S3.** A session policy has no quota, and the supervisor hands over a connection whose bytes it never sees. The leader could only measure and end a preview afterwards. Sluice's own store has a quota.
- **Other buckets.** They share the store's address, and TLS hides which one a request is for. The preview brings its own credentials for them, so no policy of ours applies. An endpoint with a policy of its own closes this.
- **A supervisor that is down.** It is what checks memory, disk and threads, and what opens connections (J36). Ending previews with it would turn each upgrade of a supervisor into a crash of all of them.

## J23: cookies, and the workflow's token

- A request's `Cookie` does not say who set each cookie, and a preview's page can read those that are not `HttpOnly` without any request. The gateway could drop a parent's `Domain`. But apps of fa2ef7c
  may rely on it, and a logout would no longer reach the cookie that a browser already has. A `__Host-` name reaches all cells, and no preview.
- Whoever can change the job that holds a token has the token. That is decided in the CI system, which Sluice cannot see into. The token reaches no parent.
