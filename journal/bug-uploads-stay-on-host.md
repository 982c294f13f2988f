# S4: Multipart uploads stayed on the host, past a purge

**Found by** an independent tester of the library (a model).

**How it showed.** A handler parsed forms with long files. All 20 were still in the node's temporary folder after their cell had been purged.

This entry tells of three fixes that guessed whose a file is, and [then of the one that does not](#the-fix-that-does-not-guess).

**Cause.** `net/http`'s server removes those files when a handler returns. Sluice calls the handler itself, and did not.

**Fix.** The kernel does so after the handler and after `Admit`, in rehearsals too.

**What failed.** That misses a form that is parsed on a copy of the request, as `net/http` does. So the first fix also removed every such file in the
node's folder that was older than all uploads still being handled. A second tester (a model) showed that this took the files of forms that tasks had
parsed for themselves. A file does not say whose it is, so the sweep was taken out.

**A form on a copy.** Its files are now known by three signs together: `ReadForm` was the first to read the request's body, the file has appeared since, and it holds
nothing but the body's files. At first it only had to begin with one, and a third tester (a model) lost a task's file to a short upload that was its first line. A file that another running request may own, by the same content, is left until that one returns.

| option | why not |
| --- | --- |
| Parse the form before the handler, so that copies share it | It passes the app's own limit on the body, and `MultipartReader` then fails. |
| Leave out the first sign | An app that gives each body to a task to parse would lose that task's file whenever the same upload came again meanwhile. |

**A fix of the rest, which was undone.** It sorted the files that appeared during a request into three kinds: the request's for certain, known by their last kilobyte; perhaps the request's, removed once all code that was
then running had returned; and any other, removed by a purge of the cell. It passed the case. A tester (a model) then showed three new faults, each worse than the old one or as bad:

- Tar files all end alike, so beside one long task a quarter of the uploads stayed, with a router that only copies the request.
- A purge removed the file of another cell's running handler that had the same content.
- With `TMPDIR` set, a purge removed another program's file.

Go does not say which goroutine has made a file, so every rule of this kind either keeps some or takes a stranger's.

**A second fix of the rest, also undone.** The first sign seemed only to protect tasks, so it was dropped whenever no task had run since the body was first read. That passed the three cases above. Another tester (a model) then showed that it:

- removed the file of another cell's running handler, whose form was decoded or ran in another node with the same `TMPDIR`, in 55 and 112 of 300 uploads of one file;
- removed a file of the app's own whose name began with `multipart-`;
- made each upload slower with the square of the files that had stayed.

One part of it is kept. A file is compared again just before it is removed, since another form's may match while only its first part is written.

That left S4, the files of a body that middleware had buffered or decoded, and N54, a form that lost its file to another with the same bytes.

## The fix that does not guess

A file can have been made only by work that was running when the file was first seen. So the node counts all runs of the app's code, tasks included, and removes a file once those have ended.
It looks each second, and after each multipart request. It reads no file and no stack. This replaced about 200 lines of signs.

The very first sweep had this shape, and failed because it counted only uploads. The first undone fix failed because one long task keeps every file. That is still so, and is now bounded:

- A purge waits for the files that are there. If one is older than a request can be, the node asks to be replaced, and its folder goes with it.
- It asks too if such files take an eighth of its disk, or number 10,000.

A replacement is a handoff, so no request fails. It does end long tasks after `limits.grace`, as a rollout would.

A folder that a `TMPDIR` setting names may be shared, which caused two of the faults above. A node now makes its own inside it. `sluicetest` shares its process's folder with other programs, and so sweeps nothing.

**What is not covered.** A goroutine that the app starts by itself is no work that the node can count. If it parses a form to disk, or goes on using one after its handler, it can lose the file.

**A killed node (K3.12).** It left its folder inside the fleet's `TMPDIR`, since only the node knew the name. Now the supervisor makes a folder there, gives it to the node as its `TMPDIR`, and deletes it with the node's other files.
That covers programs of 0.4.0 too. The cost is that the app sees a longer path from its start. `TestAKilledNodeLeavesNothingInTheTMPDIROfItsFleet` shows it.

**Tests.** `TestUploadsLeaveTheHostAndNoTaskLosesOne` in `test/e2e`, and those of `internal/node/formfiles`.
