# Twenty-five contradictions in the documents of 0.4.0

An independent reader who listed the promises (a model) found 25 places where two pages disagreed, or where the manual promised less than the project's aim.
The rule was to keep the stronger promise, unless a sentence was plainly a slip.

**Slips, in which a summary had dropped what the full page says.** The summaries are mended, and the product is unchanged.

| subject | what is true |
| --- | --- |
| The lease of a read | It lasts 8 s at most. |
| `App.Check` | Cells that are not whole on a disk are sampled, unless a migration touches rows. |
| `OnRestore` | Another cell's `OnRestore` may ask first. Otherwise two restored cells that ask each other would wait for ever. |
| Tasks in a trial | They start only in the comparison. |
| `Sluice-Request` | A request that cannot be parsed has none. |
| `/healthz` | A stopping gateway fails it on purpose. |
| A `viewer` | It also sees where a cell is. |
| An app that does not fit | A new release is refused. One that runs must be rebuilt before the upgrade that ends its protocol. |
| `watch: 0s` | It only makes `rehearse: 0s` the default. |
| JSON fields | One was removed in 0.4.0, and none has been since. |

**Where the product was changed** to keep the stronger promise: a host that cannot seal now holds a release, and a repeat of a restore with `--where` is that restore.

**Where no system can keep the stronger one.** A write that is saved just before a fence takes effect, since the store took it while the node still held the lease.
An answer of an older release can arrive late, since the network can delay it. Its replay is the one answer that its request has.

**Where the product promises less by design.** The gate waits for moved cells' working sets, not for data that no disk has room for. Relief of an overloaded node does not wait for restores, and growth does not wait for one node's.
Those were not changed, since a wait would leave requests failing.

**The others are bugs,** and each is in the changelog or in [the known issues](../README.md#known-issues): a store's index that is corrupt twice (H11), stale reads (K2.1), a preview's way to its parent (K3.5, K3.6),
keyed requests that get 503 after 30 s (K5.10, twice), a refused entry that delays other cells' (SERVE9), FTS5 past the limit (K5.23), a late `OnClose` (K5.5), and a stopped task's neighbours (K4.9).
So is the limit on header fields over HTTP/2 (N62).
