# A clean close means that the messages are saved

**Problem.** Since the gateway began to read ahead of the cell ([stalled-clients.md](stalled-clients.md)), the library echoed a client's close frame as soon as
it read it. A client sent 20 messages to a node that hung, closed, and got 1000. The gateway was killed, and none was applied. The manual warned of it, but
a client has no other sign that it may exit.

| option | verdict |
| --- | --- |
| Stop reading ahead. | Pongs wait for handlers again, and a socket is back to one message for each round trip to the store. |
| Hold the echo in the connection's `Write`. | The library gives that write 5 s, less than some failovers, and the code could no longer be changed. |
| Block the connection's `Read` at the close frame. | The reader then holds the library's lock, and each other close waits 5 s for it. |
| Change the library. | It has hooks for pings and pongs, and none for a close. A fork is more to keep than a scanner of frames' lengths. |
| **Have `Read` return an error of our own before the close frame.** | Chosen. Only this one was built. |

The gateway then waits for the cell with no lock held, and either reads again, which echoes, or closes with another code. This rests on the library's
source, at 1.8.15, which leaves the connection open after an error from below. The tests of closing fail if that changes.

## Saved was not enough

Waiting for the inbox to empty left four ways to get 1000 for a message that had no effect. Each was a failing test first.

| case | why | now |
| --- | --- | --- |
| `OnMessage` fails on a message, and the client's close is already on its way. | The cell counted the message as received, and confirmed it. | The count is undone with the message, and the confirmation gets 410. The client gets 1011. |
| The cell was deleted or restored. | The gateway took 410 for done. | 1013 |
| The app closes with 1000, and drops what follows. | The client takes the app's frame for its echo. | 1013, if the gateway has read a dropped message. |
| The close frame comes in the middle of a message. | The library echoes there too. | 1013 |

An earlier gateway treats 410 as it did 200, so the new answer is safe in any mix. An earlier node never gives it for a socket that it has only closed,
so the first and third cases need a rebuilt app. A stopping gateway sends 1012 at once, also to a client whose close it is holding.

**What cannot be mended.** If the app's 1000 crosses a message on the network, the code has left before the message is known. No order of frames prevents that.

**The price.** A close takes as long as its last message's save. A client that waits only 5 s for the echo, as Go's does, can now see an error in a failover,
although the gateway goes on and saves its messages.

## On real processes

`TestACleanCloseMeansSavedWhenANodeHangsAndTheGatewayDies`: 32 clients each open a socket, send 20 messages and close, over and over. Twice, a node is
frozen and then killed with the gateway. Before, 21 of 688 sockets that closed cleanly had lost messages. Now none has. Each is of one run.
