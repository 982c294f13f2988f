# Crowds of connections

## The problem

At 100,000 requests a second, clients that connected together set off a collapse. In [a lost zone](full-size-with-a-roll-call.md), held requests made clients open 40,000 connections, and other cells' p99.9 was 2.3 s against 250 ms.
Gateways had processors to spare, and the load machines had few. So the first guess was that the load generator was mostly to blame. **That was wrong.**

The full-size script makes a certificate of RSA 2048, while `sluice bench` on one machine makes one of ECDSA. From the runs below, a new connection costs a gateway about 2.2 ms with the first, and 0.9 ms with the second.
Handshakes had [a quarter of the cores](a-timeline-of-a-failover.md), which is two. A lost zone needs 2,200 handshakes a second from each gateway, or about twice what two cores do with RSA.
Once they queue, every request that finds no idle connection adds another.

## Measuring

One gateway on 8 pinned cores had its share of the full size: 6,667 reads a second and 5,000 sockets. The generator had 4 cores. 128 scripted nodes had 4 more, and delayed a quarter of their answers by 40 ms.
A third of the nodes then held their requests for 2 s. Two such rigs ran at once, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
The commit "Time one gateway's share with scripted nodes" has the rig, without the switches in the product. "Old" is the code just before a2546237, since 7275b43 has no limit on handshakes. 7275b43 was not run.

A first series with real nodes gave no usable figure. It overloaded the machine, and a fault in its script lost half of the output. In it, with half the cores for handshakes, the two runs of the new code whose output was kept with ECDSA failed
457 and 1,249 requests, and the two of the old code failed none. The cause was not traced. Waits were seconds long in all four, even before the fault.

Figures are p99.9 in ms. They cover only the 3 s of the start, or the 4 s from the hold, so they are stricter than a benchmark's.

| certificate | gateway | generator | as clients first connect | other cells, in the hold | the same, once on a connection |
| --- | --- | --- | --- | --- | --- |
| RSA | old | old | 1,194, 837, 684 | 7,664, 7,559, 7,683 | 5,419, 6,377, 6,165 |
| RSA | old | new | 419, 620, 538 | 5,781, 3,498, 2,543 | 4,970, 2,986, 2,149 |
| RSA | new, yielding | old | 45, 46, 49 | 259, 396, 290 | 93, 81, 93 |
| RSA | no limit, yielding | new, yielding | 238, 45, 273 | 752, 458, 318 | 609, 310, 266 |
| RSA | new, yielding | new, yielding | 66, 51, 45 | 438, 182, 170 | 76, 63, 65 |
| RSA | **new** | **new** | 44, 47, 45 | **156, 207, 121** | 73, 77, 71 |
| ECDSA | old | old | 51, 45, 47 | 307, 155, 177 | 132, 77, 82 |
| ECDSA | new, yielding | new, yielding | 42, 47, 47 | 118, 139, 131 | 59, 78, 81 |
| RSA | new, yielding | HTTP/2 | | 50, 49, 54 | 49, 48, 52 |

The new generator yielded in the second row too. At 16,667 requests a second, a gateway's share of 100,000, the old pair collapsed at the start. It opened 12,000 connections, p99.9 was 7.4 to 8.6 s, and 20 to 48% of the requests
had not ended when the run did. The new pair, yielding, gave 138, 129 and 194 ms, and failed none.

## The gateway's changes

- **Handshakes get three quarters of the cores.** No limit at all is worse, since requests on open connections then wait behind them.
- **A handshake that has begun goes ahead of new ones.** It used to queue again to read the client's last message. The client thought that it was connected by then, which explains the long waits "once on a connection". These two changes were not timed apart.
- **Gateways with the same certificates share session tickets** of TLS 1.3. A real client's further connections resume, and need no signature. The key comes from the certificates' private keys, so it changes with them. The cluster's secret was rejected as
  its source: every host has that, and could have posed as a gateway. The generator resumes no session, so **this was not timed**, and no figure includes it.
- **Yielding** to other goroutines on getting a turn (a2546237) was meant to put requests first. It gained nothing, and was taken out.

## The generator's changes

They were timed only together, in the second row against the first, and the fifth against the third. Beside the new gateway their gain is within the runs' spread. They stay because the old generator was unlike real clients.

- A request that finds no idle connection takes the first that is free, as with `http.Transport`. It used to wait for its own dial.
- Its handshakes take turns too. Real clients have a processor each, so one that connects delays no other's answer. A limit on dials was rejected, since it would spare a slow gateway its crowd.
- Idle connections count against its descriptors. Only requests did, so by our reading six gateways' pools together could run out of files.

A report now counts the requests that waited for a connection, in place of new connections.

**The first change made the generator less strict**, as a reviewer (a model) found by reading it. A dial that failed after its request had taken another connection was in no record, where it used to be a refused request.
So runs from a2546237 to 965eb886, those above and those of full size among them, could have missed handshakes that failed slowly. Such a failure now goes to the next request, if that comes within 250 ms.
Several in a row count as one, so their number is a lower bound.

## The front stays, and HTTP/2 costs more

These are µs of the gateway for a request, in the same rig over 5 s.

| HTTP/1.1 through `gateway/front` | HTTP/1.1 through `net/http` | HTTP/2, on 64 connections |
| --- | --- | --- |
| 226, 207, 226 | 265, 250, 253 | 335, 314, 321 |

The front saves 11 to 17% in each pair of runs. **A request was made no cheaper.** In a profile of a gateway of 1,000 nodes, system calls were 20%, Go's scheduler about 15% and allocation 6%, and none of our own functions stood out.
Two fixed threads took 149 and 151 µs in the first series, and collapsed in its third run. During a rollout, [greeting new nodes](../internal/protocol/routes/greet.go) was another 15% of that gateway.

## 11,000 sockets

**The stall did not show.** On 4 cores at 4,000 reads a second, with `GOGC=50` for more collections, p99.9 was 14, 14 and 10 ms with the old code, and 19, 12 and 9 with the new.
A collection took 100 to 140 ms, and 330 to 470 ms of processor time. Two thirds of that is scanning the sockets' 22,000 stacks. Requests went on meanwhile.

With 2 cores each for the gateway and the generator, in one run of the first series, p99.9 was 128 ms. So a collection hurts only where cores are short. The guess is that such a pause then set off a crowd of handshakes,
at [30 million cells](thirty-million-cells.md). That was not confirmed.
