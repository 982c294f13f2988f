# Keeping other versions out

## The problem

The protocol was checked on each call and the format on each read, and the docs called that enough. The only test
restarted one program. Tests with really different builds (`go build -overlay`, d4f5444) showed that it was not:

- **A role writes before it reads.** A supervisor of format 2 on a new machine announced itself in format 2. From then on
  the leader logged "cannot list the hosts" every second.
- **A role of another protocol ran on.** It joined and was refused call by call.
- **A gateway of another protocol** held each request for its whole patience and then said only that the node could not
  be reached.

Reading the code showed three more. An app of another format would have been given ranges whose leases it cannot read. A
supervisor ended, as strays, the nodes whose local records had another format. And `OldestProtocol` could never have
worked: a caller stated only its newest version, so a new controller could not call the old nodes that it must roll over.

## The decision

Both sides state a range, and work together if the ranges overlap. A node checks protocol and format from its
environment before it touches the store. A role, before it joins, reads the records of up to four controllers and four
hosts and calls each. It exits if it can read none, or if more refuse it than accept it.

Recording each member's versions in the store would need no calls. It was not built, because hosts stay listed while they
are down: a cluster that had been stopped in order to change protocol could never start again. The calls cost a starting role
at most a second, when a machine that it asks drops packets.

## What a full stop found

With no protocol in common, the only way is to stop everything and deploy each app again. That deploy never finished.
Repair kept starting the old release, which could no longer start, and the gate waited for repair: a release counted as
broken if it crashed, but not if it failed to start. `TestUpgradeWithEveryRoleStopped` covers it.

## Real revisions

With `-upgrade-from`, 696daa5 and bf31019 each went to the tree of that hour and back with no failed request. Within the hour, d1b57cb added
a field to the link's requests and kept the protocol's number. The same test then had every request refused from the
gateways' step on. Nothing raises the number by itself, so run that test from the last release before making the next.

## Under systemd

`test/systemd/trial.sh` was the first run of the units. They took exit status 2 for a wrong flag and stayed down, and
that is also Go's status for a panic. The trial sends each role `SIGQUIT`, which ends it the same way; the store never came
back. The unit now sets `GOTRACEBACK=crash`. Calling `debug.SetTraceback` instead would serve any service manager, but
could leave core dumps, which hold the cluster's secret, wherever the limit on them is not zero.

A wrong guess: the trial first expected a preview to take a write while its supervisor was stopped. Once, the write got no
answer in 60 s. A preview gets its connections to the store from its supervisor, and was never promised a new one
meanwhile. With the supervisor only paused, on a real processor, 150 writes in a row were answered.
