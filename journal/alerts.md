# Alerts

The example alerts had never been evaluated. `test/alerts` now runs Prometheus 2.42 against real roles, with every
duration divided by 20, or as written with `-speed 1` (f610d27). Samples alone would not have been enough: they are
written from the same beliefs as the rules.

| found | how | now |
| --- | --- | --- |
| A crashing preview set off `SluiceNodesCrashing` | the healthy stage, which has two broken previews | exits have a `preview` label |
| Previews counted in the three alerts on requests, one of them critical | reading the gateway's labels | `*.PARENT` is left out |
| A long, healthy rollout or a long watch would count as blocked | reading: some condition is unmet at most scrapes | it fires only if no cell has moved |
| A change of leader made a new alert, and began its wait again | reading: the `instance` label | `max by` drops it |
| Nothing told of an S3 outage without traffic, of cells with no node, or of the store's disk filling | listing faults against alerts | three more alerts, two more gauges |

We looked for counters that first appear above zero, which `increase` misses. Those that the alerts use begin at zero,
but a gateway makes a fleet's series at its first request, so a burst before the next scrape is not seen.

One wrong guess: we tried to cause `SluiceNoRoom` with a huge `limits.memory`. Nodes are placed by the memory that they
use, so the node simply ran, and our first advice for that alert was wrong too. The test uses `--max-nodes`.
