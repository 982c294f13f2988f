# Keeping a copy of the store away from the original's processes

A cold backup, started as a second cluster with only `store.endpoints` changed, has the original's secret, and
its records have the addresses of the original's hosts, leader and nodes. Its controller won the election in the
copy, with a higher epoch, and adopted the live hosts. Its gateway sent writes to the live nodes.

A real restore looks exactly the same from inside, and so does a store that has moved, or that has two addresses.
Only one thing tells them apart: whether what one process writes now, the other can read.

| option | why not |
| --- | --- |
| A cluster id in the store or the cluster file | Both are copied. |
| Credentials derived from the store's address | A store with two addresses splits its cluster. |
| A generation in the store, renewed when a process starts at an unknown address and finds no live member that shares its store | If the original is only unreachable at that moment, or two first starts race, the answer is wrong, and every process must watch for a change. Nodes that outlive the roles lose their credentials. |
| A list in the store of the addresses that reach it | An old disk that is booted at its old address is on the list. |
| Dial an address from the store only if a supervisor vouches for it | A node whose supervisor is down could not be reached by a new leader or gateway. |
| A proof before every first call | Sound, but it adds three round trips to the store to each gateway's first request to each new node, in the middle of a handoff. |
| **A proof unless both are at the same place** (a1ca427) | Chosen. |

None of the others was built: each fails on paper.

Each call states the caller's *place*, a digest of its endpoints, bucket and prefix, and a random name for its life.
A server at another place answers 428 without running the call. The caller writes an empty object with a new name, the
server looks for it in its own store, and remembers the life. The copy writes only to the copy. Nodes do this
within their fleet's prefix, which is all that they can read. A cluster on one machine makes no request for it.

A wrong "different" costs only a proof, so the place errs that way. One name or address can mean two stores, so
[the machine is part of the place](one-address-and-two-stores.md), unless the address is Amazon's.
A copy put behind the original's own address is the case of an older store, which the
witness catches.

A caller that states no place is heard. That is an operator's tool, such as `sluice cluster metrics`. This guards
against an accident: whoever has the secret can do anything.

There was one more route. A standby told clients of the admin API where the leader is, as soon as it had read the record, and in a
copy that is the original's leader, which accepts the same token. It now names only a leader that it has seen renew.
