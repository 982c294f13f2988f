# U1: The probe once called a stalled MinIO unsound

**Found by** CI, once.

**How it showed.** `TestMendedMinIOKeepsTheContract/probe` failed with "it rejected every PUT with an If-Match that named the right ETag". MinIO had not answered
for over 12 s, on a disk that it shared with tests that write gigabytes, and the client was abandoning attempts.

**What is known.** The probe gives that verdict only if a create was acknowledged with an ETag, and two swaps that name it were then each rejected at their first
attempt. Every other write to that key has `If-None-Match: *`. So on a sound store no abandoned attempt can replace the winner, however late it lands, and the
probe cannot give this verdict. The guess that it wrongly trusts the winner's ETag does not hold: either MinIO or the test's proxy gave a wrong answer.

MinIO's source shows a way. Its `RenameData` runs in a goroutine that goes on after the request is cancelled, while the handler returns and frees the key's lock.

**What was tried.** None of it showed the fault again.

| MinIO under `strace`, with delays of 1 to 3 s | work | result |
| --- | --- | --- |
| in some `rename`, `mkdir`, `open` or `stat` calls | 1,440 keys, each with a create that was given up after 300 ms if it had not ended, and then a second | no acknowledged create was replaced |
| in those, or in `write` | over 1,200 probes, 16 at a time | all passed |

**What changed.** The probe and the test are as they were. In CI, other people's servers now keep their files in memory, so they do not stall behind other tests.
That removes the trigger, and proves no cause. Sluice refuses this release of MinIO anyway, for another flaw.
