# S4: Multipart uploads stayed on the host, past a purge

**Found by** an independent tester of the library (a model).

**How it showed.** A handler parsed forms with long files. All 20 were still in the node's temporary folder after their cell had been purged.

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

**A buffered body.** The first sign only protects tasks. So it is not needed if no task has run in the process since the body was first read, and the other two then decide. That passes the three cases above.
A file is also compared again just before it is removed, since another form's may match while only its first part is written.

**What remains.** S4: a body that middleware has decoded matches no file, and a buffered one gives no sign beside a task. Those files stay. N54: a task that parses the very same files while a request
is parsed on a copy can lose its own, and so can a callback beside any request that reads them. To wait for all tasks is the first fault above.

**Cost.** Reading a multipart body lists the temporary folder. If a form on a copy has left files, the body is read once more, and they twice.

**Tests.** Those in `sluicetest/upload_test.go`, and `TestAFormLeavesAFileThatIsStillGrowing` in `internal/node/kernel`.
