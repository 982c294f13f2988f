# Users' writes go before upkeep

**Problem.** In a rollback at full size, packs and swaps were each made about twice, while users' appends waited behind them. A giver sent up to 256 at once, however late the appends were.
After a fixed 2 s its heir sent them all again. Meanwhile the leader listed the log of each late node, and read its keys up to 16 times for each look.

## What was built

- **A window for settling.** It begins at 4 jobs and doubles with each round. It halves when the oldest job is late, the store throttles, or the node's appends are late. At one job it rests 100 ms between them, which is the share that upkeep keeps.
- **Other upkeep yields** on the last two signs. Checkpoints rest 100 ms for each pack, unless a flood needs them. Copies go one at a time. Compactions and sweeps begin in only one second of ten.
- **An heir leaves a working giver alone.** It waits until no lease has come for 2 s and four of the store's trips. It waits up to 10 s more while the giver answers or the store is strained, and stops again once a lease comes.
- **The leader's looks** at nodes that answer keep to 50 a second while most logs are late. A node that falls silent is looked at as soon as before.

## What each gains

16 simulated nodes move 512 leases in steps of a quarter, under 1,000 requests a second. One run each, in virtual time. The fleet's earlier [storms](extra-calls.md) are mended in every row but the first.

```sh
go test ./internal/sim -v -run 'ShortStore|WorkFallsBack'
```

| with a limit of 200 writes a second | rollout, s | longest wait, s | PUTs of packs and leases | swaps that heirs repeated |
| --- | --- | --- | --- | --- |
| 0.5.0 | not ended after 120 | 118 | | |
| now | 8.2 | 0.29 | 1,511 | 0 |
| before heirs asked their givers | 7.8 | 0.37 | 1,506 | 23 |
| that, without the window | 6.8 | 0.88 | 3,123 | 51 |
| that, with heirs that wait 2 s | 11.6 | 0.37 | 2,671 | 291 |

1,013 PUTs are needed, and the rest were throttled or repeated. With a quarter of the store starved instead, the window cut the longest wait from 2.0 to 1.3 s, and patient heirs saved 120 swaps.
0.5.0 had 1.2 s there, so for so few nodes that case has gained nothing.
In 3 s of throttled reads, holding the leader's looks cut the fleet's calls from 373 to 325 a second.

**Cost.** On a store with room, the same rollout ends 80 ms later, 0.55 s in place of 0.47, since the last giver's window must grow. On a store that is at its limit, old nodes exit later.
A giver that answers but has lost the store is relieved after 12 s, and steps wait meanwhile.

## What failed

- **A window of 16 that went by each job's own time.** If only a part of the store has a queue, the jobs that end first are prompt, and doubled the window before a late one ended. The longest waits were 0.54 s under the limit, and 2.0 s with a starved part.
  It now goes by the oldest job, and grows slowly for 3 s after a cut.
- **An heir that went only by its own view of the store.** It saves in a lane, and so sees none of its giver's throttling. That is the third row.

## What remains

Each giver learns of a short store for itself, and steps wait only once leases lag by 3 s. So wide steps still bunch their first writes, and a starved part can make users wait over a second.
A rollout still needs two writes for each range. With 15% of S3's limits, 24 real nodes rolled back in 10.6 s, of which those writes need about 9.

A recovery on a store that serves 25 requests a second was not worked on. Its script passed once, with all cells served after 80 s.
