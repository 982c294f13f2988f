# A timeline of a failover

## The problem

At full size a lost zone took 5.2 s, and other cells' p99.9 was 1.8 s. [Takers spent 1.3 to 1.6 s reading lanes](full-size-on-https.md), and the last 2 s had never been traced.

`sluice bench` now prints a timeline for each step that loses nodes. It joins the leader's events with a line that each taker logs. It also gives other cells' waits from when their requests had a connection.

A new event would have been neater than reading logs. But it would have changed most transcripts.

## One machine

There were 20 hosts in network namespaces with 40 nodes, and 8,000 requests a second over HTTPS through two gateways. A cut took a host's link off the bridge.
This is one run on a busy machine, with all three changes below. It shows where the time goes, and is no figure. Times are medians, in seconds.

| | a killed node | a host | 7 of 20, with the relay |
| --- | --- | --- | --- |
| replacement started | 0.01 | 1.21 | 1.28 |
| recovery ordered | 0.09 | 1.71 | 1.77 |
| lanes closed | 0.15 | 1.78 | 1.97 |
| log read | 0.24 | 1.87 | 2.06 |
| read lease over | 0.24 | 1.87 | 2.21 |
| all ranges served | 0.35 | 1.99 | 2.28 |
| longest wait | 0.42 | 2.10 | 2.44 |
| other cells' p99.9; once on a connection | 0.037; 0.036 | 0.054; 0.040 | 0.148; 0.097 |

## The changes

- **The standby reads ahead.** Nodes know within 50 ms that their relay is late, and the leader only after 1.25 s. So a node tells the standby after about 0.3 s, if the store takes its batches meanwhile.
  Nothing is sealed, and a false alarm costs one reading of the lane in 30 s. To have the standby hold every batch would double what nodes send at all times, and was not built.
- **The read lease counts from the relay's word.** The relay knows when it got the node's last batch. For a host that is cut off, the simulated wait on lanes is now 2.04 s, where [2.20 s was last recorded](one-swap-after-the-lease.md).
  It does not help when the relay is lost too.
- **Handshakes get a quarter of a gateway's processors.** A handshake has its turn only between a read and its next read or write. A limit on whole handshakes would let a few slow clients shut out all others.
  Its gain has not been measured by itself.

## What is left

A killed node and a lost host have since been [timed beside 0.3.0](figures-of-earlier-builds.md). The first is about 0.1 s faster, and the second no faster.

For a host, the limit is now the 1.5 s of silence, counted from the first question that goes unanswered. That can be 0.25 s after the cut. Counting from the first such question to *any* of the host's nodes
was tried in the simulation, with six nodes on the host and five moments of the cut. Leases moved after 1.71 to 1.92 s with it and without, so it was not kept.

## The question for real machines

One machine cannot show two things. At 40,000 requests a second, is a lane of that size read within the 1.4 s of head start? "Lanes closed" should then follow "recovery ordered" by about 0.2 s.
And is the other cells' wait the generator's? If so, "once on a connection" stays under 250 ms while the whole wait does not.

```sh
sluice bench quillwell --existing --steps seed,kill-node,lose-host,lose-zone
```
