# A gateway's sockets on one cell share a poll

## The problem

An independent tester (a model) put 10,000 sockets on one cell. A join cost the node 32 ms, a broadcast took 247 ms at p50, and other cells' reads took 66 ms.
Reading showed two causes. Each socket polled for itself, so a broadcast was a request and an answer on the link for each subscriber. And every pass, and every
eighth kilobyte's trim, read each row of the table of sockets through SQL.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Send equal answers once on the link, with a list of calls | The node still wakes a goroutine and takes a new poll for each socket. |
| One request that carries many sockets' polls | Nothing about delivery would change, which is attractive. But the node still does work for each socket and broadcast, under the lock that all hubs share. |
| One shared poll, and none for each socket | A slow client would have to hold the others back, or be buffered in the gateway. Orphans, `OnDrain` and dropped sockets would each need a second path. |
| A shared poll for the sockets that are up to date and need nothing else | Chosen. Any other socket polls for itself, as before, so the rare cases keep their one path. |

## The design

`protocol/link/crowd.go` has the protocol. To the hub a crowd is one more subscriber, without a row. Each seated socket keeps a poll that gets no message, and whose end sends the socket back to its own polls.
That costs the memory that it always did, and is how the cell knows that the socket is alive.

- **Order.** A message for one socket must keep its place among the broadcasts. So it travels in the crowd's answer too, with its addressee. One of over 4 KiB, or a close, is replaced by a summons to fetch it.
  My first plan sent only seated sockets' messages. But a socket may be between its invitation and its seat, so the crowd gets those of every socket whose ID its gateway made.
- **Trimming.** The gateway may drop its buffer at any moment, so the outbox must keep what the slowest seat has not written. The crowd's poll says how far that is. Three races could each have let the node trim too far, which loses a message silently:
  a socket that joins below a floor which is already on its way, a seat's poll that is overtaken by the socket's next own poll, and a late poll of an earlier crowd. Hence the rule for joining, the ticket, and the gateway's naming of each crowd.
- **Numbers that begin again.** After a restore or a deletion, an old crowd would have given the new life's broadcasts to the old life's sockets. A crowd now ends whenever the hub has to read every row, which includes a move.
  Carrying a crowd over a move was rejected for the same reason: the new holder cannot know what happened before its poll came.
- **Joins.** A session lists the sockets' rows that it changes, and a pass reads only those. A trim asks the hub who is furthest behind.

A gateway forms a crowd from eight sockets on a cell. That number is a guess: a seat costs two more polls, and a document with three editors gains nothing.

## Results

[The figures](figures-of-0.4.0.md#a-large-audience) are of both changes together. The node's time for ten seconds fell from about 60 s to 1.7, while it took twice the broadcasts.
30,000 joins took 6.3 to 7.3 s against 6.6 to 8.8, with 512 at a time. The old passes had already shared their reading among joins that came together.

**The first measurement said that the change was a loss:** p99 was 1.5 to 2.2 s, against 0.7 to 1.0 before, although the node was idle. The load generator read 15,000 sockets under one context, and each read
registered with it under one lock. The old node had never delivered enough for that to matter. With a context for each read, p99 was under 100 ms, and the old figures hardly moved.

What is left is the gateway's: about 25 µs for each message, for one wake-up and one write. That was not profiled. It is the likely reason why other cells' p99 is 30 ms.
Sockets that are not subscribed join no crowd, so each pass still looks at them, though in memory.

The fault suite's tests of mixed work, the audit's promises and the tests of sockets on real clusters were also run once with a crowd for every socket, and passed.

## Waking a few at a time

Go looks at the network only when a thread has nothing to run, or every 10 ms. A broadcast made 7,500 goroutines runnable together, so other cells' requests lay unread. The crowd now wakes eight, and yields.
A chain in which each socket wakes the next was rejected, since one that is stuck in a write would break it.

In [the rig with scripted nodes](crowds-of-connections.md), a gateway of 4 cores had 7,500 sockets over TLS, ten broadcasts and 500 other reads a second. Figures are p99 in ms.

| | other cells' reads | a broadcast's way to its clients |
| --- | --- | --- |
| all at once | 45, 47, 48 | 66, 61, 61 |
| **eight at a time** | 7, 7, 7 | 62, 62, 55 |

The product also stops yielding after 100 ms, so that requests cannot starve a broadcast. The timed build lacked that bound.

## Longer messages

A paste of 1.2 MB used to close an editor's socket, again at each reconnection. `limits.message` now goes up to 32 MiB. A client does not say how long its message will be, so the gateway sets the whole limit aside once 16 KiB have come.
Growing the share as bytes arrive was rejected: readers that each wait for more can block one another.
