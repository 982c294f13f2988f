# An import cycle with an `await` never loaded, and a worker thread ended its guest

**Found by** three independent testers (models): of TypeScript apps, of outside assumptions, and of a newcomer's path.

**How it showed.** An app that Node.js runs was judged "never ready". `new Worker(new URL(import.meta.url))` lost other cells' tasks.

**Cause.** The bundle's entry loaded the app by `import()`, under which esbuild makes each module a function, and those of a cycle await each other. The entry also served on any thread, so a worker wrote to the guest's pipes.

**Fix.** A first module begins to serve, on the main thread only. The app's import is static.

**What is left.** esbuild still wraps what the app itself loads by `import()`, so such a cycle still hangs if any `import()` reaches it. A second tester (a model) has shown that.

**Tests:** `TestAnAppMayHaveACycleOfImportsAndAWorkerThread`.
