# Telling a difference from noise, and naming it without users' data

Real answers have times and random ids. Two runs of one release differ, and a gate that holds good releases gets turned off.
[The comparison](comparison.md) therefore runs the old release twice. These choices were reasoned, and then checked by the tests of `protocol/compare` and on the development set.

## The order of the runs

The runs could go side by side, in a third of the time. But a clock in seconds may then tick for the new run alone. With the new run *between* the old ones,
a clock that reads the same in both old runs reads the same in the new one. Time can then never make a difference.

A value that always varies can still be wrong, as when a deadline moves or milliseconds become seconds. So a number or a time also differs if it is
a hundred times as far from the old runs as they are from each other.

## When a difference is certain

| rule | what is wrong with it |
| --- | --- |
| Ignore a path at which the old runs have ever differed | One stray difference hides a real one for good. |
| Compare the two rates, with a fixed margin | A route with one sample has no rates. A coin in an answer makes the new run the odd one out one time in four. |
| A binomial test | Its error holds only for a number of runs that is fixed beforehand. A holder repeats what looks different, and stops when that goes away. |
| **A ratio of likelihoods** | It holds whenever the runs stop, and needs only two counts, which add up across holders. |

If the releases are the same, each of the three runs is equally likely to be the odd one out, so the new one is in at most a third of such trials. The other
hypothesis is nine tenths. A difference is certain at odds of 100,000 to 1. That takes 12 runs where there is no noise, and each noisy run costs about two more.
A holder repeats a sample while a difference is in doubt, so one sample of a rare route is enough.

`TestChanceIsNoDifference` runs 9,000 samples whose values, order and lengths are decided by coins, at three biases, and finds no difference.

The bound assumes that the three processes are alike. A value that each process draws once, from a few choices, breaks that: if the old two happen to agree, every
repeat confirms it. A path that is noisy in over a third of its odd runs hides a real difference there.

A call to the network is also counted as noise when a repeat does not make it. Otherwise a new exporter's calls in the background would add up to a difference.

## Bodies that are not JSON

Equal bytes would be sound, and would hold every release that touches a template. So CSV is read as a table, and other text as words: a word that both
old runs have must be in the new one, in the same order. Of HTML only the visible text counts. So an added word, such as a leaked row, is not seen.
Binary bodies are not compared, and the result says so. Of headers, any that goes missing counts, but only a few values do, since many apps send their version in one.

## Keys that are users' data

A path such as `body.scores.ann@example.com` must not reach the status.

| option | why not, or why |
| --- | --- |
| Show keys that look like identifiers | So do user names. |
| Show a key once several cells have had it | A rare route has one sample. Two teams may share a member. A path would also change its name in mid-count. |
| **Show a key only if the app's own program spells it** | Whatever is shown is in the executable's constants, which hold no user's data. |

Any program spells some short names by chance, so most of an object's keys must be its words before any is shown. That still showed an object whose only key was a short user name.
So a word must now also be a word of the migrations or of a struct's tag, or else be in neither the request nor the cell's rows. A route that is named after its path shows only the segments that the program spells with their slash.
A name that the program spells by chance can still show, if it reaches the answer from neither of those, as from an encoded token.

The first version of that rule searched the cell's whole file. That has saved answers too, so on the development set `body.lines` became `body.*`. Worse, hidden keys shared one count, and a random reference
covered a wrong amount beside it. Each hidden key now has a tag of one byte, which is dropped before the path is shown.

## One noisy run hid a sample that always differs

This is part of K2.9. A sample was repeated only if its route's counts were in doubt, so a single noisy run of another sample, such as a timeout, kept it from its repeats.
It is now repeated for as long as it differs. The bound on chance holds however runs are chosen. `TestTheNoiseOfOtherSamplesDoesNotHideOneThatAlwaysDiffers` failed before.
A noisy route costs a few more runs.

An independent tester of the comparison (a model) then found two faults of that fix.

- Repeats stopped once a count was certain, and ten noisy samples after that hid the difference in 3 runs of 3 (K2.9).
- With a randomly seeded hash of a parameter in an answer, the same code was held in 13 of 16 dry runs, and in 2 of 16 before (K2.10).

## Two kinds of noise

Both came from one sum, in which a sample's repeats were weighed against other samples' noise. Those say nothing of each other if a value is drawn for each run, and the repeats say nothing at all if each process fixes it.
Tuning the sum for either made the other worse, so the two are now told apart.

- A sample that differs in twelve runs in a row is proven, and no amount of noise erases that. A value that is drawn for each run does so with a chance of at most 1 in 4¹².
- After a proof, a holder repeats the samples that are noisy at that spot. If the old processes disagree twelve times, and each keeps to its own value, the spot has a seed.
  Then only samples count: it differs if as many differed as were noisy. By chance, half as many do at most. A status, or a call to the network, is never put down to a seed.

| other option | why not |
| --- | --- |
| Examine each route's first noisy sample. | Most writes have an id or a time, so each holder would pay a run for each such route, in every sound deploy. |
| Run the sample again in a fresh set. | Each set is one more draw, so a proof would take nine of them. |

`TestLaterNoiseDoesNotEraseASampleThatAlwaysDiffers` and `TestAHashWithARandomSeedIsNoDifference` failed before, and each rule has a mutant. Both scripts pass: the same code was held in none of 8 dry runs.

**Cost.** Where a release differs, each noisy sample takes one more run, and the first with a seed takes eleven.

**What is left.** With few samples, a seed can still hold a sound release: no noisy one may follow the odd one (K2.10). And where there is a seed, a real difference in fewer samples than are noisy is not seen (K2.9).
One such sample looks exactly like the seed's own doing.
