# A gateway that is offered more than it can serve (STORM3)

## The problem

An HTTPS gateway of 0.2 cores was sent eight times its usual load for 15 s, by clients that wait 5 s and try three times. From 40 to 60 s later it answered none of 3,035 requests at the usual load.
It was fully busy, ready and `Healthy`. Handshakes [took turns](crowds-of-connections.md) in a queue without a bound, so each began after its client had left. Dead connections also filled the listener,
which then looked through all of them for each newcomer. In a study of 4eee515e, that was 30% of a profile, and handshakes were 61%.

## Measuring

Gateways had a quota of 0.2 cores and a certificate of ECDSA. **The machine was shared, with a load of 50 to 190 on 32 cores,** and each figure is of one run. Capacity is what 200 open connections got
just before, 1,300 to 1,650 requests a second. Two kinds of clients were tried:

- **Apart:** those 200 connections go on, and another process adds newcomers.
- **One pool:** all requests share one `http.Transport` of Go, as behind a proxy. A request that finds no idle connection dials, and takes whichever connection comes first.

The generator keeps at most 17,000 requests in flight, so "ten times" was in fact two to four times.

| design | clients | tries | twice the capacity | "ten times" |
| --- | --- | --- | --- | --- |
| a line in the process | one pool | 3 | 9% | 7% |
| the kernel's queue, with handshakes that always give way | apart | 1 | 90% | 73% |
| the kernel's queue | apart | 1 | 71% | 67% |
| the kernel's queue | one pool | 1 | 45% | 34% |
| **that, and a stopped process counts as busy** | apart | 1 | 78% | 81% |

The first script now has every request answered after the spike. In the other runs, failures ended 5 to 7 s after it, of which 5 s is the timeout of the spike's own requests.
In one, the generator itself stood still, and they went on for at least 8 s. **So the target of 5 s is missed here, and that of 80% is about met only for clients that are apart.**

## What was tried

**A line in the process** came first. Every connection was accepted, waited with its first message read, and was dropped once it was old. It recovered, but served little.
Our guess that a refusal costs next to nothing **was wrong.** Accepting a connection, reading from it and closing it cost more than a request does. Even a bare `accept4` and `close` took about 40 µs on loopback,
against 130 µs for a request. At ten times the capacity, refusing everybody would take more than the whole gateway.

**So connections wait in the kernel** (`internal/gateway/door`), where that is free.

- The door accepts only while fewer than eight handshakes a core wait for a turn. `TCP_INFO` says how long a connection has waited, and whether its client has left. One that has is closed unread.
- An overload begins once all waits have been over 0.5 s for 2 s. A pause of the process counts for a quarter of a second. A failover's crowd is over sooner, and a refusal would be a failed request.
- The oldest are then refused, in at most an eighth of one thread's time, and the kernel's queue is cut to 256. The kernel ignores further clients, and TCP tries again. So whoever is accepted is among the newest, with no stack.
- While goroutines wait for every core, handshakes then get a sixteenth of the time. At first that held without an overload too. It was taken out for fear of slowing the crowd of a lost zone, which was not measured.
  In a profile of the second row, handshakes still had 23%: under a quota, a second thread often looks idle.
  So a sleep of 1 ms that takes 30 now counts as waiting work too. That left them 6% and 10% in two profiles. No test covers it.
- The listener looks for idle connections at most once in 20 ms. That was not timed apart.

**One pool does worst.** Go gives a free connection to the request that has waited longest. Once that wait reaches the timeout, each such request is cancelled on its connection, which closes it.
The gateway is then left with handshakes alone. Only refusing every excess dial would keep that wait short, and that costs too much. Making the kernel refuse, by `shutdown` on the listener, was not built:
it would fail a balancer's TCP checks on all gateways at once.

**Sockets.** With the second row's design, 12,000 sockets came at once, waited 10 s for each try, and rested for 1 s. They got in at 35 to 100 a second, and 11,128 were open when the run ended after 150 s.
None of 40 requests a second failed meanwhile. With the last design, all of 8,000 were in after 131 s, and again no request failed. In the study, a crowd of that size stopped at 4,051 to 5,336.

Gateways [already shared session tickets](crowds-of-connections.md#the-gateways-changes). These clients resume no session.

## What an independent tester changed

The tester (a model) looked for refusals without an overload. Each change has a test in virtual time.

| what was wrong | change |
| --- | --- |
| A crowd that needed over 2.5 s was refused, though it was getting in. | A queue that loses an eighth in those 2 s is no overload. Clients that have left do not count: with them, one run's gateway never began to refuse. |
| A stall of 0.1 s refused some connections, and each refusal kept the overload going for another second. | An overload also ends when the queue is empty. |
| A stop under a quota made handshakes rest for a second, also if they had used that quota themselves. Each rest was served out, whatever else there was to do. | The door compares the process's processor time with its quota, and ends a rest once there is some to spare. It looks every 10 ms, and not every 1. |

These are single runs on a busy machine. The middle design also slowed refusals in step with the quota. It recovered later and served no more, so that was taken out.

| | before | with slower refusals | kept |
| --- | --- | --- | --- |
| clients apart, on 0.15 cores: share served at twice the capacity, and at "ten times" | 84%, 72% | 82%, 75% | 94%, 74% |
| the same: failures ended after | 3 s, 5 s | 6 s, 6 s | 4 s, 6 s |
| 2,000 sockets at once, on 0.2 cores: all were in after | 39 s | 27 s | 15 s, and none was refused |

In the last row, the first two gateways had three threads and began without their quota, and their crowd came while they were still refusing. So it does not compare the designs.
Those two had had a spike of clients that open a connection for each request, at a usual load that kept them over 80% busy. Both still refused some 25 s after it.
The third began under its quota, was 96% busy at its usual load, and refused none from 10 s after its spike. Whether the changes or the set-up made that difference is not known.

For one pool, the middle design served 49% at twice the capacity. Refusing four times as many at once, with under half the rest, gave 48%, and was not kept.

## Readiness

An overloaded gateway still serves most of its capacity. If all of them left the balancer, none would. So one is unready only while, for each overloaded gateway, another is ready and under half busy.
It asks its peers once a second, and only in an overload. The leader could have decided, but may be away. If the load that moves overloads the peers, all are ready again within about a second.
An unready gateway soon refuses nobody, and is ready 3 s later. So under a lasting, uneven load it goes in and out. The status names every gateway that refuses.

## The front stays

Two gateways of one build shared 3,600 requests a second over HTTPS, and one of them passed every connection to `net/http`. These are µs of each process's own processor time for a request, in four spans of 10 s.

| through `gateway/front` | through `net/http` | the nodes |
| --- | --- | --- |
| 217, 202, 203, 209 | 259, 240, 243, 245 | 283, 269, 262, 273 |

`net/http` would add 19% to a gateway, and 8% to gateway and node together. The bound was 5%. The door comes before both, so they were not compared in a spike.

## What is left

Only Linux tells of its queue, so elsewhere nothing is refused. Plain HTTP has no door: it recovered by itself in the study. Requests on connections that are already open, as with HTTP/2, are bounded by [the gateway's slots](gateway-overload.md), and not by time.
