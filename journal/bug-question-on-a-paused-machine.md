# KEEP3: A task's question got a stale answer after one machine's pause

**Found by** a tester (a model), on real processes. One host was paused for 12 s with its clocks. Its node was replaced, and a write was acknowledged. When the host went on, a task there asked a cell that its node still thought it held, and got the state from before that write.

**Cause.** A node learnt of such a pause only from a gateway. A question to the same node, or to another on its machine, passes no gateway, and was answered on the old read lease.

**Fix.** [Strict reads](strict-by-default.md) are now the default. For a fleet that turns them off, the rule is that no question which stays on one machine is answered on the lease. The asker's own node proves the answer by a later batch, as a strict read does. Another node of the machine gets a new doubt with each question, and so saves one before it reads.
That deleted the passing of gateways' doubts to the questions.

| option | why not |
| --- | --- |
| Only a task's questions. | A timer, a letter or a run can act outside too, and a handler can be paused between its start and its question. |
| Ping another machine, as a gateway does. | Each node would need the list of machines and their credentials, which a node must not have. |

**The same fault elsewhere** (CORE3). Another tester then showed that a task's `Transact` read a stale state in the same way, and a run's would too. Our first fix had been in the questions alone.
Now any work that no request has brought proves its reads under `engine.WithoutLease`. A handler of a timer or a letter can still see a stale state, as under strict reads, but nothing that it does in Sluice takes effect.

**Cost.** With `strictReads: false`, a question within one machine takes as long as a write, as every question does by default. So does a task's transaction that only reads.

**Tests.** `TestAQuestionToItsOwnNodeIsNotAnsweredOnTheLease` and `TestATasksReadIsNotProvedByTheLease`.
