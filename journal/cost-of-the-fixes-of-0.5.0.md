# What the fixes of 0.5.0 cost

A rollout takes as long as in 0.4.0 (870be305), and no request failed. On a busy machine one of nine took 32.5 s, against 25 to 27 s, and the latest build's p99.9 was higher in two pairs of three. In the seconds before a plain rollout, p99.9 was 47 to 58 ms in ten runs of twelve, against about 35 ms. In that rollout, the latest build's was 44 to 60 ms, against 39 to 46. On a contended host the gate caught 23 or 24 of 25 bad releases, against 11 to 18, and took about twice as long to hold one. Healthy releases took longer to pass there, and none was held.

Each pair of commits ran in turn, three times, on a virtual machine of 32 AMD EPYC cores. Each build ran its own benchmark, and the later ones also have the speed work that followed 0.4.0, so the figures do not isolate the fixes. Earlier runs of the second and third commands were cut short by their timeouts, and are left out.

## A plain rollout

`sluice bench one-machine --cells 20000 --rate 3000 --settle 0s --warmup 3s --watch 10s --steps seed,steady,rollout --hold 5s`

| | 870be305 | b769cb11 |
| --- | --- | --- |
| rollout, s | 16.7, 16.4, 16.4 | 16.4, 16.4, 16.4 |
| p99.9 in the rollout, ms | 45.8, 39.0, 39.4 | 60.0, 43.6, 45.4 |
| longest wait in the rollout, ms | 80.3, 74.8, 75.0 | 102, 83.5, 76.2 |
| p99.9 in the seconds before it, ms | 34.3, 35.0, 34.3 | 52.7, 51.1, 33.9 |
| p99.9 in the step `steady`, ms | 34.3, 43.6, 34.6 | 34.3, 34.6, 33.9 |
| a write's p50, ms | 28.1, 28.3, 28.1 | 27.8, 28.1, 27.8 |
| processor time of the whole run, s | 246, 237, 232 | 246, 239, 237 |
| its wait for the host's processors, s | 10.1, 8.5, 3.1 | 6.0, 8.7, 1.9 |

With b769cb11, p99.9 and the longest wait in the rollout were higher in each pair of runs, though the ranges overlap.

Three earlier pairs:

| | 870be305 | a7b6a86c |
| --- | --- | --- |
| rollout, s | 16.5, 16.3, 16.4 | 16.4, 16.4, 16.3 |
| p99.9 in the rollout, ms | 40.2, 43.1, 37.9 | 40.6, 42.7, 39.4 |
| longest wait in the rollout, ms | 71.9, 68.9, 82.0 | 68.4, 77.7, 71.2 |
| p99.9 in the seconds before it, ms | 33.6, 33.9, 33.9 | 51.1, 52.7, 53.8 |
| p99.9 in the step `steady`, ms | 33.9, 34.6, 34.3 | 37.1, 33.9, 34.3 |
| a write's p50, ms | 27.8, 28.1, 27.8 | 28.1, 27.8, 28.1 |
| processor time of the whole run, s | 222, 221, 219 | 248, 228, 234 |
| its wait for the host's processors, s | 0.7, 1.0, 0.5 | 1.9, 1.1, 1.1 |

| | 870be305 | efe43d98 |
| --- | --- | --- |
| rollout, s | 16.6, 16.4, 16.4 | 16.6, 16.4, 16.4 |
| p99.9 in the rollout, ms | 46.7, 44.5, 43.6 | 57.1, 42.7, 41.0 |
| longest wait in the rollout, ms | 81.5, 61.2, 67.2 | 89.2, 74.7, 76.2 |
| p99.9 in the seconds before it, ms | 35.3, 35.7, 35.3 | 48.6, 50.1, 47.2 |
| p99.9 in the step `steady`, ms | 38.6, 34.6, 34.6 | 37.5, 36.0, 35.3 |
| a write's p50, ms | 28.3, 28.1, 28.1 | 28.1, 28.3, 28.3 |
| processor time of the whole run, s | 263, 252, 254 | 266, 244, 254 |
| its wait for the host's processors, s | 4.8, 5.5, 2.5 | 12.7, 1.4, 1.9 |

| | 870be305 | d9c8f0b8 |
| --- | --- | --- |
| rollout, s | 16.6, 16.4, 16.4 | 16.5, 16.4, 16.3 |
| p99.9 in the rollout, ms | 41.9, 41.5, 39.8 | 42.7, 43.1, 42.7 |
| p99.9 in the seconds before it, ms | 34.6, 34.6, 34.3 | 53.8, 57.7, 33.9 |
| a write's p50, ms | 28.1, 28.1, 28.1 | 28.1, 28.1, 27.8 |

No request failed. The worse figures were not traced. The step `steady` lasted 2 s longer with b769cb11, a7b6a86c and efe43d98 than with 870be305, so those seconds do not fall at the same time after the seeding.

## A rollout on a busy machine

`sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 3s --watch 10s --steps seed,rollout`, beside 16 busy shell loops. It has 180 nodes and 30,000 cells.

| | 870be305 | e795be33 |
| --- | --- | --- |
| rollout, s | 26.1, 25.2, 25.1 | 25.6, 24.9, 25.6 |
| its rehearsal, s | 5.4, 5.4, 5.3 | 6.0, 5.4, 5.4 |
| failed requests | 0, 0, 0 | 0, 0, 0 |
| p99.9 in the rollout, ms | 332, 103, 82.6 | 191, 108, 95.1 |
| p99.9 in the rehearsal, ms | 409, 171, 87.7 | 367, 127, 112 |
| longest wait in the rollout, ms | 532, 221, 163 | 601, 150, 131 |
| p99.9 in the seconds before it, ms | 182, 53.8, 54.3 | 55.4, 55.4, 55.4 |
| processor time of the whole run, with the loops, s | 1,449, 1,305, 1,300 | 1,350, 1,309, 1,341 |
| its wait for the host's processors, s | 20.3, 0.7, 0.5 | 1.1, 0.4, 3.3 |

The first run of e795be33 had a wait of 601 ms although the host was quiet. Its p99.9 was highest in the rehearsal. That was not traced.

Two earlier pairs:

| | 870be305 | 8dd922fe |
| --- | --- | --- |
| rollout, s | 26.7, 25.0, 25.0 | 32.5, 24.9, 24.5 |
| its rehearsal, s | 5.5, 5.5, 5.2 | 11.9, 5.5, 5.2 |
| failed requests | 0, 0, 0 | 0, 0, 0 |
| p99.9 in the rollout, ms | 1,147, 91.3, 78.6 | 209, 209, 103 |
| p99.9 in the rehearsal, ms | 1,345, 130, 88.6 | 457, 239, 146 |
| longest wait in the rollout, ms | 1,439, 170, 120 | 854, 328, 181 |
| p99.9 in the seconds before it, ms | 134, 56.0, 55.4 | 60.0, 54.3, 54.8 |
| processor time of the whole run, with the loops, s | 1,433, 1,307, 1,292 | 1,545, 1,302, 1,287 |
| its wait for the host's processors, s | 54.8, 4.3, 0.5 | 22.4, 0.5, 0.3 |

In this pair, the host was contended in the first run of each build. In the other two, requests waited longer with 8dd922fe, mostly in the rehearsal. That was not traced.

| | 870be305 | abacda86 |
| --- | --- | --- |
| rollout, s | 26.3, 25.0, 24.9 | 25.3, 25.0, 24.9 |
| failed requests | 0, 0, 0 | 0, 0, 0 |
| p99.9 in the rollout, ms | 808, 107, 84.3 | 151, 88.6, 105 |
| longest wait in the rollout, ms | 1,044, 149, 128 | 457, 121, 165 |
| p99.9 in the seconds before it, ms | 113, 55.4, 54.3 | 54.3, 55.4, 54.3 |
| processor time of the whole run, with the loops, s | 1,465, 1,315, 1,302 | 1,336, 1,292, 1,304 |
| its wait for the host's processors, s | 33.8, 0.6, 0.4 | 2.1, 0.5, 0.3 |

In all three tables, the first run of 870be305 missed the benchmark's limit of 250 ms for p99.9. It also waited longest for the host, so it shows no gain for the later build. The checker found no broken promise in any run.

## Bad and harmless releases

`sluice bench releases --steps corpus --set develop --cells 200 --parallel 20`, on a contended host.

| | 870be305 | 191da209 |
| --- | --- | --- |
| of 25 bad releases, stopped or held | 16, 16, 18 | 23, 23, 24 |
| of 11 healthy releases, held | 0, 0, 0 | 0, 0, 0 |
| of 4 that change answers on purpose, held | 3, 2, 2 | 3, 2, 3 |
| time until a bad release was held, s | 7.7 to 10.9 | 14.7 to 24.6 |
| time until a healthy release had passed, s | 17.8 to 40.5 | 27.5 to 56.4 |
| processor time of the whole run, s | 2,422, 2,433, 2,347 | 2,801, 2,761, 2,545 |
| its wait for the host's processors, s | 4, 80, 16 | 350, 115, 21 |

With 191da209, `body-unclosed` passed in every run and `shared-cache` twice. `default-address-first`, which changes answers on purpose, passed once with each build. The runs of 191da209 waited longer for the host, which may account for some of their time.

Two earlier pairs:

| | 870be305 | ccf549c9 |
| --- | --- | --- |
| of 25 bad releases, stopped or held | 13, 12, 17 | 23, 23, 24 |
| of 11 healthy releases, held | 0, 0, 0 | 0, 0, 0 |
| of 4 that change answers on purpose, held | 3, 3, 3 | 3, 3, 3 |
| time until a bad release was held, s | 8.1 to 14.9 | 16.1 to 32.3 |
| time until a healthy release had passed, s | 18.6 to 46.8 | 27.9 to 60.6 |
| processor time of the whole run, s | 2,669, 2,410, 2,501 | 2,755, 2,694, 2,708 |
| its wait for the host's processors, s | 179, 1,117, 230 | 109, 619, 166 |

With ccf549c9, `body-unclosed` passed in every run and `shared-cache` twice.

| | 870be305 | 756aa751 |
| --- | --- | --- |
| of 25 bad releases: stopped | 7, 6, 6 | 6, 6, 6 |
| held | 4, 10, 9 | 17, 17, 17 |
| passed | 14, 9, 10 | 2, 2, 2 |
| of 11 healthy releases, held | 0, 0, 0 | 0, 0, 0 |
| of 4 that change answers on purpose, held | 2, 3, 3 | 3, 3, 3 |
| time until a bad release was held, s | 7.7 to 13.7 | 15.0 to 28.8 |
| time until a healthy release had passed, s | 18.0 to 46.2 | 26.4 to 55.1 |
| processor time of the whole run, s | 2,780, 2,364, 2,467 | 2,699, 2,517, 2,623 |
| its wait for the host's processors, s | 328, 23, 57 | 257, 34, 334 |

Every trial finished, and no harmless release was stopped. The harmless ones that were held are `cheaper-shipping`, `longer-pages` and, except in the first run of 870be305, `default-address-first`. They change answers on purpose, so the benchmark counts no false alarm.

| bad release | runs in which 870be305 passed it | runs in which 756aa751 did |
| --- | --- | --- |
| `body-unclosed` | 3 | 3 |
| `tax-per-line` | 3 | 2 |
| `shared-cache` | 3 | 1 |
| `missing-order-500`, `page-offset`, `discount-twice`, `charge-subtotal` | 3 | 0 |
| `patch-clears`, `cart-kept`, `nightly-overprunes`, `gift-field` | 2 | 0 |
| `null-for-empty`, `strict-postcode`, `support-can-write`, `quantity-everywhere` | 1 | 0 |

`tax-per-line` was not among those that passed with fee7910b, below. Why it passed here was not traced. The comparison was fixed with this set in view, so the figures do not say how it does on other releases.

The earliest pair:

| | 870be305 | fee7910b |
| --- | --- | --- |
| of 25 bad releases, stopped or held | 15, 15, 8 | 21, 22, 20 |
| time until a hold, s | 6.5 to 8.3 | 12.5 to 18.8 |

The runs with 8 and with 22 failed in seeding. There was no false alarm.

With fee7910b, `shared-cache` and `body-unclosed` passed in every run, `page-offset` twice, and `null-for-empty`, `discount-twice`, `patch-clears` and `summary-panic` once each. That led to [a bug in the comparison](bug-starved-comparison-tries-one-sample.md), which was fixed after these runs.
