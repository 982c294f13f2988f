# Time is carried or agreed, never guessed

This replaces the first start and the restart of [the cluster's clock](one-clock.md). It closes DATA50 and REST11, and what could be fixed of K2.3 and K2.4.

## The problem

A leader goes by the middle of three clocks: the store's, its own, and the cluster's as a monotonic clock has carried it on. After a time without a leader the third was gone, and only the
time in the last leader's record was left. So a new leader that met one wrong clock had to guess. Each guess had grown its own state:

| state | what it guessed | what still went wrong |
| --- | --- | --- |
| `Guessed` | The earlier of two clocks is the right one. | [Timers fired a day early](bug-guessed-clock-fires-timers-early.md) (K2.3), and commits were dated a day early (K2.4). |
| `resumed` | A clock that is behind the record is the wrong one. | It said nothing of a clock that lay after the record. |
| `vote`, `confirmed`, `Unconfirmed` | Most hosts' wall clocks are right. | With one host, [`--at 10s` undid 51 s of writes](bug-restart-keeps-a-slow-clock.md) (DATA50). |

Independent testers (models) had found each of these by shifting one process's clock. All had one cause: the third witness died with the controllers, although the hosts' monotonic clocks had gone on counting.

## The rule

A controller takes the seat only once it knows the time. It tries these in order:

1. **It has carried the time itself,** as a standby or an earlier leader. That is nearly every change of leader, and costs nothing.
2. **A host has.** Each watch of a supervisor now has the time. The supervisor saves it with its boot's id and uptime, so the time outlasts a restart of the process, but not of the machine.
   The controller takes the latest that any host tells, since a monotonic clock can miss a pause but does not run fast.
3. **Its own clock and the store's agree within 2 s.**
4. **An operator names one of those two,** with `sluice cluster trust-clock`.

Until then it waits, and its log and every command say why. The leader's usual rule then applies, so two clocks that agree on a later time still win over a carried time that has missed a pause.

The five states above are deleted, and the hosts no longer tell their wall clocks.

## Options

Only the chosen design was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Another rule for the guess | A store that is 30 s behind after 40 s reads just like a right one after 10 s, beside a leader that is 30 s ahead. No rule on those readings is right in both. |
| Never lead until the two clocks agree | One wrong clock would stop failovers. That is why [the first design](one-clock.md#options) rejected waiting. With carried time, only a cluster whose hosts have all rebooted can wait, and it serves nothing then. |
| Ask the nodes, which carry the time already | A new leader has not read the fleets yet, a cluster may have no node, and a preview's node may lie. |
| Ask the hosts only if the two clocks disagree | They may be one machine's clock. If that has gone back, the hosts' count is the only witness. |
| Exit in place of waiting | A time service often sets the clock right seconds after a boot, and a host may come back. Waiting ends by itself then. |
| A flag of the controller that names the right clock | It would stay in the unit's file, and answer for the next wrong clock too. The command's word is deleted by the controller that acts on it, and counts only for the record that it was given for. |

**Cost.** A cold start with a clock that is over 2 s wrong waits for a person or a time service. A controller that has heard no leader asks every host once, and waits up to 1 s if none answers.
A supervisor writes a small file when the time has moved by half a second against its uptime.

## What the design had missed

- **A reset.** The manual resets a clock that is ahead by deleting the leader's record. The hosts would have put the old time straight back. So the cluster's clock has a name, `Origin`, which the record holds.
  A host's time counts only for the same origin, and a supervisor drops its time when the origin changes. The price is that a lost record and a wrong clock together make a controller wait.
- **Two clocks that are one.** On a machine that boots with its clock in the past, the store and the controller agree. So they cannot agree on a time over a minute before the last leader's, unless that leader already knew them to be behind.
- **Drift beside a clock that is a little wrong.** The first test had a store 30 s ahead. After ten simulated minutes the cluster's clock was 4.4 s ahead. The carried time was suspected, wrongly: a standby had taken over.
  Its monotonic clock ran fast, and the middle of three let it drift anywhere between the other two. The leader now keeps to a clock that is within 2 s of it, if the other is not.
- **Two clocks that jump, but not alike.** With the store two days ahead and the leader one, the middle of three went a day ahead and called that a guess. They agree on nothing, so the cluster's clock now stays, and is disputed.
- **An upgrade.** Supervisors of 0.5.0 carry nothing, and its leader tells them nothing. A new standby carries the old leader's time. A lone controller that is restarted needs its clock and the store's to agree.

## Pauses

- **A gateway's sign of lost time** used to end only a node's read lease. It now counts as a step of the node's wall clock would: the node asks the store's clock before its next transaction, and makes up as much as both show.
  Passing on only the sign, without the amount, was the first plan. The store alone would then have moved the time, and a gateway's doubt is often false.
  Such a sign also comes with each new link from a gateway whose wall clock is wrong. In the first version a node that saved through a relay, and could not reach the store, would then have stopped until it could. After 2 s it now takes the leader's word instead.
- **A time is future only after a fresh reading of the store's clock** (REST11). The leader waits for two renewals of its seat, since the first may be older than the pause. A node asks the store, and waits for the leader only if the store has reached that time.
  So refusing a time that really is future takes the leader about a second.
- `--at 10s` just after a leader's pause had the same fault, and named a moment as much too early. The command now waits while the leader is unsure of the time and its own clock differs.

## What no rule can fix

Each row has two worlds that give Sluice the same readings, and need different times. So any rule is wrong in one of them.

| fault | looks just like | what the other world needs |
| --- | --- | --- |
| The store's clock and the leader's step ahead alike. With no leader, the store's and a node's. | A hypervisor's pause of that machine, which its monotonic clock misses. | Commits must be dated after the pause, timers that have come due must fire, and tokens that have ended must be refused. |
| Both are wrong alike at a start with no carried time. | A later start, or an earlier one. | The cluster must start. |
| A pause stops all of a node's clocks, and no leader or gateway on another machine tells it how long that was. | No pause. | Commits must go on at once. |

The hosts' monotonic clocks cannot settle the first row, since they may have been paused too, and are when all share a machine. What can be put off is: [a jump counts towards no expiry](bug-clock-jump-deletes-history.md).
In the last row the node could ask the store's clock before it stamps each commit, at the price of a second round trip. But the store's word alone is just what one wrong clock looks like, so the node could not act on it.
A new link and a gateway on the node's own machine show that time may have been lost, but not how much. The node then makes up a few seconds at most, until the leader speaks.

In each row two clocks are wrong at once, if a clock that has missed a pause counts as wrong. That is now [the one assumption](../docs/guarantees.md) behind dates.

## Tests

- `TestOneHostCarriesTheTimePastOneWrongClock` simulates 30 restarts with one host: three lengths of absence, five errors, and either clock.
- `TestAColdStartWithAWrongClockWaitsForItsCorrectionOrAWord`, `TestTwoClocksThatAgreeOutvoteAHostThatMissedAPause` and `TestThePresentIsNotInTheFutureJustAfterALeadersPause` are simulated too.
- `TestControllersWhoseClocksAreWrongTakeTheTimeFromAHostOrAnOperator` runs real controllers whose clocks are 30 s behind, and restarts the only supervisor.
- `TestTimeThatAGatewaySawLostIsMadeUpAsFarAsTheStoreShowsIt` and `TestTheTimeIsCarriedThroughARestartButNotAReboot` test single parts.

No machine was really paused or rebooted, and no machine's clock was set.

## A second reader

A second reader (a model) checked the three rows, and found no reading that tells their worlds apart. It also ran real processes whose calendars and `Date` headers were shifted, and compared a commit's date with the machine's clock after each step:

| step | result |
| --- | --- |
| An upgrade from 0.5.0, with the store 20 s ahead | right |
| Every role killed, and then the store a day ahead and the controllers a day behind, or all an hour behind | right, from the hosts |
| The same with no carried time, and one controller of two a day ahead | the other led |
| With no carried time, the store 5 s behind, or all an hour behind | waited, said why, and led once they were set right |
| The store a day ahead, `trust-clock --controller`, and then a failover | right |
| A move to a store that is ten minutes behind | right |

The simulated test in which the hosts corrected a first leader is gone with that rule. Its successor demands the time to 1.5 s, where it had allowed 2.
