# A new held-out set

## The problem

The old held-out set had 25 bad releases in one Go app, and the gate had since been changed with it in sight. It had no rare routes, which is where 0.5.0 stopped only 1 or 2 of 5.

A model that had not seen the gate wrote `ledger` in Go, and another wrote `clinic` in TypeScript. Each bad release follows an excerpt of a public report. Whoever built the harness did not read or run them.

## The one run

Both commands ran at 4ed6d641, on a machine of 32 cores, with a few builds beside them. The first took 9 minutes, and the second 12.

```sh
gate() { sluice bench releases --set ledger,clinic --cells 200 "$@"; }
gate --steps corpus --parallel 12
gate --steps harmless --parallel 30 --nodes 2 --rate 100 --settings "rollout: {watch: 3s, rehearse: 5s}"
```

| stopped before any user met them | `ledger` | `clinic` | both |
| --- | --- | --- | --- |
| on routes in use | 18 of 21 | 16 of 21 | 34 of 42 |
| on routes last called ten deploys and a restart ago | 11 of 11 | 8 of 10 | 19 of 21 |

**That is 84%, and the target is 95%.** Rare routes now do as well as the others, so stored samples did their job. None of 11 harmless releases was held, nor any of 300 deploys that change no behaviour, of which 270 were rebuilds.
All four releases that change answers on purpose waited for an `accept`.

One catch was luck: `number-reused` was held because it made SQLite do more work, and not for its fault.

## The misses

The causes were found afterwards, by reading, except where it says otherwise.

| release | cause |
| --- | --- |
| `hash-shown`, in both sets | The answer only gains a key, which is no difference by design. Both writers chose this fault, each without the other. |
| `rate-inverted`, `refusal-as-sent` | The fault follows a call to a service, which gets no answer in a sealed process. |
| `leavers-unawaited` | The app skips its call while it is rehearsing, and without that call the missing `await` does no harm. No line of the report says so. It passed again when run singly. |
| `absence-cancels-all` | It needs a state that few cells have, and a rare route keeps few samples. Run singly, it was held on one sample of two. |
| `slot-key` | The clash needs two rows that the new release has written. It failed 46 requests. |
| `listener-leak` | Memory is compared only in Go, and only from 64 KiB a request. |
| `key-per-request`, `stretched-tokens` | They are only slower. The canary stopped them, after 4.5% and 1% of the cells had met them. |

## What would close the gap

None of these is built, and a gate that is changed to suit this set needs another.

| option | would have caught | against |
| --- | --- | --- |
| Keep services' answers with each sample, and replay them | two, and three if apps then stopped skipping calls | Those answers are more users' data to store and purge |
| Hold an added key whose value is stored in the cell and was never in any answer | two | It would also hold ordinary new fields |
| Compare each sample's processor time, at a wide margin | two | Contended machines make it noisy |
