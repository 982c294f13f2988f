# Rules in place of the comparison's guesses

## The problem

After [stored samples](stored-samples.md), nine rows of the known issues were still about the comparison itself. Four let a bad release pass, and the others held sound ones.
Each had a test that showed it. Most came from a guess that an earlier mend had tuned: a factor of eight, 64 lots, a count of noisy samples, an answer that stands for a similar question.

## What has not run holds the release (GATE2)

A shape for which no try had time was only named, since an app with slow routes would otherwise wait at each deploy. It is now unfinished, and tries go on for as long as each runs more, for up to ten minutes.
So a slow app takes longer, and waits for a person only if a try gets nowhere. A write on which only the old release fails used to finish its route, as a repair. It is now untested, like any write that the old release does not repeat.

What has been found the same is saved in the rollout's record, and a new leader runs only the rest.

| other option | why not |
| --- | --- |
| Save after each sample | A write of the record for each report, on every deploy's path. A first try costs less to repeat. |
| Save the differences too, and go on from those | The repeats that make one certain are a holder's, and its sample may be in memory only. Once a route has looked different, a new leader runs everything. |
| Let the saved routes count as settled | A holder would skip a sample that it doubts, if the leader died before it saved that. |

## Single values (GATE32, and half of GATE33)

A path that varied differed only if the new run lacked eight times as many shared values as the old runs did. One coin so hid eight blanked values.
The rule is now about values: one that both old runs have and the new one lacks, in 16 runs in a row, is a difference. By chance that is under 1 in 3¹⁶ for each value.
A value of a list is also followed with its position, and one of a row with each steady column, which shows swaps. The factor stays only as the quick way to a difference that is plain.

A digest counted 64 hashes at each path, and had 64 lots besides. It now counts up to 131,072, which is about a megabyte, and the holder no longer reads the lots. They had held a release that gave each row its own token.
A write with more distinct values, in which one varies, is compared on that many and is named as not compared in full. No bounded summary can do otherwise.

| other option | why not |
| --- | --- |
| A factor of one | A coin still ties with one lost value, and a third of all random lists would be in doubt. |
| Count each run that loses any value as differing | A long random list always loses some, so the counts of many samples would add up to a difference. |
| Positions in rows too | Rows are sorted, so a token of another format would shift every steady value for good. |

**Cost.** A sample with a list of random choices takes a few more runs, until no value has been lost in all.

## Values that a process fixes (K2.10, and half of K2.9)

Two rules guessed at these: a spot with a seed differed only if as many samples differed as were noisy, and old runs that kept their values counted as noise. Both hid real differences, and neither helped a route with one sample.
Both are deleted. What looks certain is now run in fresh processes, which draw such a value anew. A seed explains it only if two things are seen: a fresh old process differs from the set's in a dozen runs in a row, and some fresh set does not show the difference.
It stands after five sets without a sign of a seed (or fewer, if those take 1.5 s), after twelve that all show it, or if no fresh process can be had. One that stands outweighs any seed at its path.

| other option | why not |
| --- | --- |
| Clear whatever fresh processes do not show | A fault that needs a process's history, such as a leak from another route, would be lost. |
| Compare fresh old processes with the first run | A time in seconds moves between the two, and would look like a seed. So the set's third process runs before and after the fresh one. |
| Give all three runs one seed, in SQLite and TypeScript | A sound release that draws one more number shifts all later ones. So the old release must run with a second seed anyway, and what moves must be masked, as now. A seed at the start would even make such a shift a certain difference. Go's cannot be set at all. |

**Cost.** A release that differs in a value starts 15 more processes, once in each set. A sound one starts none.

**What no fix can reach.** A value that is the same in nearly all processes, and another in the new one by chance, looks exactly like a change. A fair coin gets that far in about 1 of 4,000 comparisons, by calculation.

A process also counts as having met a sample if it has run an event of its caller, so a cache by caller is confirmed in fresh processes as one by cell is.

## Expired credentials (GATE35)

A Go handler that checked a token's age left its route untested, and held a release that 0.5.0 had let through. A sample that the old release no longer repeats now gets two more tries.

1. **At its own time,** now also in SQLite. The driver reads `time.Now` itself, so the ten functions of time are replaced for that one session. They spell out "now", and a second connection does the work.
2. **With a later request's credentials,** if its caller was turned away. Nobody can tell which part of a request is the credential, so it gets the other's cell's name, and its values of the headers and parameters that both have.
   It keeps its own state. That counts only if the old release then ends as the real event did, and still writes.

If the caller is turned away even so, the route is untested and holds. At first it was only named, as one that needs the network is. A second reader (a model) pointed out that a bad release then passed which had been held, so that was taken back.
It takes a Go handler that checks the age itself, and no later request whose credentials fit, as when sessions are rows of the cell. Checking in `App.Admit` or in SQL avoids it.

| other option | why not |
| --- | --- |
| Set Go's clock back | That needs a patched runtime, which [a prototype](stored-samples.md#options) rejected. |
| Name the route, and hold nothing | It spares a sound release one acceptance, and lets every bad one through on the rare routes that stored samples are for. |
| Also borrow the other request's state | The sample's ids seldom exist there, and `rollout diff` would show a request with a state that it never met. |

## Questions with the time in them (GATE12)

A run ended at its first unknown question, and was repeated with the answer. So a dated question had to be matched with a similar one, which failed for two that differ only in numbers.
A run that is seen to reword its questions now waits for each answer, while its holder fetches the questions in calls of their own. Nothing is matched. The matching stays for programs of 0.5.0 and for the rehearsal.

## A large migration (the other half of GATE33)

Its pages travelled to the holder only so that the old release could be tried on them. If they pass 48 MiB they now stay behind. Its rows are compared all the same, and the result says that the way back was not tried.

## Wording

A text that lacks words holds nothing if each of those is spelled less often in the new program than in the old, and the words in their place more often. The sealed processes count them.
Whether a program has a word at all would not do: Go's library has most short English words. Numbers, signs other than punctuation, and the rest of the text are still compared. A release that takes another branch spells both words as before, and so differs.
In TypeScript, words that the bundler escapes are never found, so a change of those still holds.
A second reader (a model) found that a page which had lost all its words passed too. That now differs.

## Sequences

A cache that a write fails to clear shows in no single event. Once in each set, each route that writes is now run between three reads, in each process. The reads are other cells', sent in the write's name, since a busy node seldom has both of one cell.
A read is `stale` if it answers after the write as the old release did before, and that now answers otherwise. Any difference after the write would have been simpler, but would hold a release again on the write's route when its read's had been accepted.
It costs 21 trials for each route that writes. At first those were charged to the route, which cost it its other samples' turns. Sequences now share a tenth of a round's time, so a starved host runs only some.

**Not built** here, but [later](beside-another-cell.md): several cells at once. A sealed process lays calls, goroutines and attempts at the network to the one trial that is running, so that needs a kind of trial of its own. The canary is still the first to meet a race.

## The development set

One run (2 nodes, 200 cells, 150 requests a second, at a load of about 200 on 32 cores) stopped or held 23 of its 25 bad releases, and none of the 11 harmless ones. `body-unclosed` passed as always, and so did `strict-postcode`.
That one shows in two of seven requests of a rare route, and only three to nine of those were compared. Run by itself at 400 requests a second, it was held in 3 of 4 runs before these changes, in 2 of 4 after them, and in 3 of 6 once sequences were no longer charged to their route.
With their time bounded too, it was held in 4 of 6. So few runs cannot tell whether it has become worse.

## Three rows that are limits

- **GATE14.** If every sample has gone, or the only one that looked different, a bad release and a sound one have left the same record. One of the two must get the wrong answer, and a wait loses nothing.
- **GATE34.** A sample that differed is a state that the app has made, and other cells may have it too. Its cell's deletion cannot end it, or no route that deletes a cell would have a sample. A purge does, and so does an acceptance.
- That reader found these two to be only partly proofs. A sample in doubt could be stored before its node is lost, and GATE34 is a policy. Both err towards a wait.
- **K5.19** has [its proof](bug-check-stops-before-the-move.md#j30-the-last-writes).
