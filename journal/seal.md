# Sealing the processes that run trials

A rehearsal can run writes by default only if they can reach nothing: a handler may charge a card. It must also know when a trial tried
to, since a handler that failed for want of the network says nothing about its release.

## No network from the start: built first, and not kept

The first version was the previews' sandbox without a broker. It passed its tests, and would have been useless. The app of the
development set, written without sight of the gate, dials a service as it starts and exits if it cannot, as real apps do. Neither release
would have started, and the comparison would have stopped nothing.

So the process starts with TCP and UDP, as any node of that release does, and the network is shut for good before its first trial.

| option | why not, or why |
| --- | --- |
| The library replaces `http.DefaultTransport`, or the dialer | It misses every client with a transport of its own, and `net.Dial`. |
| A network namespace, whose link is taken away | It needs a privilege that supervisors do not have. |
| The process adds a seccomp filter to itself | Connections that are open stay usable, and a pool of them is just what a payment client has. Nobody learns of an attempt. |
| The supervisor finds the sockets with `pidfd_getfd`, and shuts them down | It needs the right to trace the process, and races with a socket that is being made. |
| **The supervisor makes each socket, by seccomp's user notification, and keeps a copy** | It needs no privilege, knows every socket, and counts each later attempt. |

Only the first version and the last row were built. The other rows are from reasoning.

The supervisor shuts the network itself, before it passes on the first call that is not under `/open/`. So no mistake in a node can run a trial open.
A `connect` that was allowed may still run just after that. A socket that was shut down beforehand then sends nothing, and a test holds the kernel to it.

Unix sockets are refused from the start, since the host's socket for the store's keys is one.

## What it does not do

- A write to a connection that was cut fails, and is not counted. HTTP clients and `database/sql` then dial, which is.
- The count is for the whole process. A goroutine that redials in the background adds to whichever call is under way.
- A read of a real file is refused, and not counted.
- Until the network is shut, a connection that the app has closed stays open, since the supervisor has its copy. It lends 256 at most.
- An app that listens on a port as it starts, or that needs the C library's resolver, may not start sealed.
- A process can have one such watcher. Under a container runtime that has its own, the host says that it cannot seal. That was not tried.

Its output stays in the supervisor's memory, and its directory goes with it, since both may hold users' data. A purge ends the fleet's sealed processes.

## A sealed process on a dead node's port

`TestCutsAndOldDisks` failed in one of three full runs: two `cell query` commands ended with "404 page not found". Every host had restarted as a deploy began, and a sealed
process had been given the port of a node that the leader had not yet given up. It has its fleet's credentials, so the call got through, and a 404 is a node's final word. It now
answers 421 to any path that is not its own, as a node does for a cell that it lacks, and the command tries again.

Such a stray call still shut the process's network before its `Admit` had fetched keys. [An address now names its process](differences-by-chance.md), and the supervisor gives the 421.
