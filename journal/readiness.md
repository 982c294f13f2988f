# Readiness, builds and dead hosts

## Readiness

`/healthz` passed on a gateway that had never reached the store. It stays as it is, since restarting a process does not bring the store back.

`/readyz` reads the role's own record when it is probed, at most once a second. A timer would cost every process requests on S3, probed or not. A failed read counts
only if none has succeeded for 5 s. Without that, one restart of the store would take every gateway out of the load balancer at once, although gateways hold
requests through it. A longer outage does take them all out. A store process answers from its own state, since a read of its record may go to another process.

## Builds

Each member's record and each node's report has its build. Only fa2ef7c speaks a protocol in common with this build and states none, so silence names it. An app's copy of the library has no
version that Go could record, so such a node shows its protocol, which is enough to tell what has to be rebuilt.

## Dead hosts

`cluster forget` took any answer at the host's address for the host's. It now asks who listens there. A process of fa2ef7c cannot say, and is taken for the host.

A leader forgets a host that has been silent to it for 24 hours, and only while another host answers. An hour was the first choice. But a purge tells a returning host to erase its logs
only if the host was listed at the time, so the list must outlast any ordinary repair. The time is not stored, so a new leader starts it again.
