# What became of the manual's caveats

An independent reviewer (a model) listed 61 sentences of the manual at fa2ef7c that weaken a promise, as W1 to W61. A developer (a model) sorted them by reading today's manual and the bugs' files. Nothing was run for this.

## Gone with their bugs

| id | the caveat was |
| --- | --- |
| W3 | On S3, writes are acknowledged for 5 s after the store loses data. |
| W8 | A wrongly reported exit lets a preview give stale reads. |
| W14 | A deleted, replaced or restored cell forgets its keys. |
| W15 | Credentials in unknown headers are not bound to a key. |
| W19 | A closing handshake may end before the client's last messages are applied. |
| W22 | Mail is kept from a second delivery only for 100,000 senders, and ten minutes after a deletion. |
| W33 | A fix for a fleet that is down waits for its watch. That now holds only if its nodes run. |
| W37 | On a store that serves 25 requests a second, a lost node's cells may not recover. They do, slowly. |
| W48 | A fleet restore takes cells that the release never wrote to. |

## Narrowed, with a rest that is listed under one of the next two headings

| id | gone | left |
| --- | --- | --- |
| W5 | A new leader misses the loss of a dead node's whole last stretch. | The last 2 s. |
| W7 | A paused node gives stale reads. | A pause that no clock of the node or its gateway shows. |
| W16 | A wrong clock ends keys and previews early. | It shifts timers and history's times. |
| W25 | FTS5 keeps deleted words for good. | A cell over 16 MiB does not shrink. |
| W43 | A store that does not enforce sessions' policies is used. | On S3 a preview's own library enforces its quota. |
| W49 | A purge erases the history of the name's next cell. | The name stays while a retry may need it. |
| W50 | Any lost node holds up every purge. | One whose log may have the cell does. |
| W52 | A backup lacks mail. | Its cells are from different moments, and it is not encrypted. |

## Limits that follow from what Sluice is

| ids | why no design removes them |
| --- | --- |
| W1, W4, W5, W6, W53 | The store is the only durable state. If it loses or garbles what it acknowledged, Sluice can only try to notice. |
| W16 | A wall clock has nothing to be checked against. |
| W9, W10, W11, W12, W13, W24, W59 | An answer can be lost after its effect. A key makes the repeat safe. |
| W17, W18, W20, W21, W23 | A connection ends with its process, a deleted cell runs no code, and a signal is by definition not saved. |
| W27, W28, W29, W30, W31, W32, W47 | The gate sees only the traffic that there is, and cannot know what a right answer is. Nor can a restore know which later writes rest on bad ones. |
| W34, W35, W38, W61 | Capacity is finite, and a node cannot bound what an app allocates or stop it from exiting. |
| W40, W42, W44, W45, W56, W57 | They belong to the kernel, the browser, the CI service, or a choice of the operator's. |
| W46 | It belongs to SeaweedFS. |
| W49, W50, W51 | Erasing more, or sooner, would break another promise or is out of Sluice's reach. |
| W52, W58, W60 | They describe what the command does, and weaken no guarantee. |

## Limits that another design could remove

These are in [the known issues](../README.md#known-issues): W7 (as J5), W2 (among its limits), W25, W26, W36, W39, W41, W43, W54 and W55. Each needs a feature or a redesign, and none was attempted unless a bug's file says so.
