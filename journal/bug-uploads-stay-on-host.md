# S4: Multipart uploads stayed on the host, past a purge

**Found by** an independent tester of the library (a model).

**How it showed.** A handler parsed forms with long files. All 20 were still in the node's temporary folder after their cell had been purged.

**Cause.** `net/http`'s server removes those files when a handler returns. Sluice calls the handler itself, and did not.

**Fix.** The kernel does so after the handler and after `Admit`, in rehearsals too.

**What failed.** That misses a form that is parsed on a copy of the request, as `net/http` does. So the first fix also removed every such file in the
node's folder that was older than all uploads still being handled. A second tester (a model) showed that this took the files of forms that tasks had
parsed for themselves. A file does not say whose it is, so the sweep was taken out.

**A form on a copy.** The second fix knew its files by three signs together: `ReadForm` was the first to read the request's body, the file had appeared since, and it held
nothing but the body's files. At first it only had to begin with one, and a third tester (a model) lost a task's file to a short upload that was its first line. Two faults were left. Middleware
that buffered or decoded the body hid the first sign, and the files stayed. And a task that parsed the very same files meanwhile lost its own.

So a file that appears during a request is now one of three kinds.

| kind | known by | removed |
| --- | --- | --- |
| The request's, for certain | `ReadForm` was copying to a file when it read the body, and just one new file ended with what it had been given. Reads stop at each part's end, so it must ask once more. | when the request returns |
| Perhaps the request's | It holds nothing but the body's files. A body in gzip is decoded for this. | once the handlers and tasks that were then running have returned, or by a purge of the cell |
| Any other | | by a purge of the cell, once those have returned |

| option | why not |
| --- | --- |
| Parse the form before the handler, so that copies share it | It passes the app's own limit on the body, and `MultipartReader` then fails. |
| Leave out the first kind | One task that never ends would keep the uploads of every app whose router copies the request. |
| Remove the third kind without a purge | Under `sluicetest`, or if the fleet sets `TMPDIR`, the folder has other programs' files. |

**What remains.** Go does not say which goroutine has made a file. So one of the third kind stays until a purge, and after it while such a task runs. It goes with its node in any case.
A goroutine that is neither a handler's nor a task's can still lose a file, to a request that has the very same ones and runs meanwhile.

**Cost.** Each call of the app is noted in a map. A multipart request lists the temporary folder up to three times. If it cannot reach its form and a file has appeared, its body is read once more.

**Tests.** Those in `sluicetest/upload_test.go` and `sluicetest/leftovers_test.go`.
