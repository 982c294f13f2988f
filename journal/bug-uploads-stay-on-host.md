# S4: Multipart uploads stayed on the host, past a purge

**Found by** an independent tester of the library (a model).

**How it showed.** A handler parsed forms with long files. All 20 were still in the node's temporary folder after their cell had been purged.

**Cause.** `net/http`'s server removes those files when a handler returns. Sluice calls the handler itself, and did not.

**Fix.** The kernel does so after the handler and after `Admit`, in rehearsals too.

**What failed.** That misses a form that is parsed on a copy of the request, as `net/http` does. So the first fix also removed every such file in the
node's folder that was older than all uploads still being handled. A second tester (a model) showed that this took the files of forms that tasks had
parsed for themselves. A file does not say whose it is, so the sweep was taken out. Behind such middleware, the app must still remove its files.

**Cost.** None. **Test.** `TestUploadsLeaveNoFiles` in `sluicetest`.
