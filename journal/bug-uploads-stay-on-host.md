# S4: Multipart uploads stayed on the host, past a purge

**Found by** an independent tester of the library (a model).

**How it showed.** A handler parsed forms with long files. All 20 were still in the node's temporary folder after their cell had been purged.

**Cause.** `net/http`'s server removes those files when a handler returns. Sluice calls the handler itself, and did not.

**Fix.** The kernel does so after the handler and after `Admit`, in rehearsals too. That alone misses a form that was parsed on a copy of the
request, as behind most middleware. So it also removes every such file in the node's own folder that is older than all uploads still being
handled. An app that sets `TMPDIR` gets only the first part, since others may use that folder.

**Cost.** One listing of the folder for each request with a multipart body.

**Tests.** `TestUploadsLeaveNoFiles` in `sluicetest`, and `TestUploadsOfACopiedRequestGoOnceNoHandlerCanHaveThem` in `internal/node/kernel`.
