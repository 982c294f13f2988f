# A manual for newcomers

**Problem.** An independent reader (a model) tried the manual of 0.3.0. Two thirds of the README was known issues, it showed no Go, and rules had no examples.
[The last rewrite](manual.md) had aimed at a number of words. Each fix since then had added a sentence wherever its subject came up, so the page on apps reached a multipart form's temporary files before it reached SQL.

| option | verdict |
| --- | --- |
| Add a tutorial, and leave the pages | Not built. Its facts would stand twice, and whoever looks a rule up would still meet a riddle. |
| Cut the rare cases | Not built. The last rewrite tried that, and had to put the limits back. |
| **Split pages by topic, begin each with an example, and move rare cases to its end** | Chosen. |

Three pages became ten, and the known issues got a page. The manual is longer for it. No new reader has tried it yet, so we do not know what it gains.

## How it was checked

A script listed each name in backticks and each number of an old page that its new pages lack. Apart from placeholders and rewordings, it found only the paragraph that was dropped on purpose, below.
That shows that no figure was lost, and not that every sentence means the same.

Two tests are new. One compiles every Go example, and the other looks up each command and flag that a sentence or table gives as `sluice …`.

## What the rewriting found

To name what a pronoun stands for, one has to look it up. That showed two outdated statements.

- "No restore begins while `sluice ps` lists a controller of that version" no longer had a version to refer to, and [the check itself was gone](the-cut.md).
- The page for whoever is on call still said that requests are held for only 20 s on a slow store.

## What went wrong

- The new example of a socket gave `sluice.Accept` an argument too many. The test of the examples found that on its first run.
- "The clock is disputed then, and while it differs from both" became "a disputed clock may be behind, so timers go by their hosts". That is plainer, and wrong: the code has two kinds of dispute, and timers ignore the cluster's clock in only one.
- A table was copied from an older draft, and brought back a row that had just been removed.
