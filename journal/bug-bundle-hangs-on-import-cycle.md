# An import cycle with an `await` never loaded, and a worker thread ended its guest

**Found by** three independent testers (models): of TypeScript apps, of outside assumptions, and of a newcomer's path.

**How it showed.** An app that Node.js runs was judged "never ready". `new Worker(new URL(import.meta.url))` lost other cells' tasks.

**Cause.** The bundle's entry loaded the app by `import()`, under which esbuild makes each module a function, and those of a cycle await each other. The entry also served on any thread, so a worker wrote to the guest's pipes.

**Fix.** A first module begins to serve, on the main thread only. The app's import is static.

**Second fix.** esbuild still wraps what the app itself loads by `import()`, and a second tester (a model) showed that such a cycle still hung.
The bundler now has each of those functions note which it awaits, and skip an import that is waiting for it, as Node.js does. That rewrites esbuild's output, so the test guards against a change of its form.

**Third fix.** A member counted as loaded before the rest of its cycle, so another tester (a model) got `NaN` from a route that was imported meanwhile. An import from outside now awaits the module by which the cycle was entered.
On a line with such an `import()`, the source map's later columns are a little off.

**Tests:** `TestALateImportAwaitsTheWholeOfACycle`, `TestAnAppMayHaveACycleOfImportsAndAWorkerThread`, `TestACycleOfImportsLoadsThoughItIsAlsoImportedLate`.

**Caused by the third fix (DATA36).** An independent tester of the mend (a model) had `hub` import `a` and `b`, which both import `hub` and await. An `import()` of `b`, while `hub` waited for `a`, made `hub` run without `b`.
The route answered `NaN` from then on, in 3 of 3 runs, where Node.js answers 20. Before the fix it hung. By reading, `b` already awaits `hub`, so `hub`'s import of it passes for the one that closes the cycle.

**The rule that replaced them.** Guessing at cycles from who awaits whom had now failed twice. The bundler finds them in the graph of imports, before anything runs.
The first import of any member loads the whole cycle, and every other import from outside awaits that one promise. Nothing then depends on timing.
That also mended two cases that nobody had reported: a module that is imported again before its first `await`, and an `import()` whose result is not used, which esbuild prints in another form.

`TestImportsThatOverlapEnterACycleOnce` has the tester's case. `TestRandomModulesLoadAsTheyWouldUnbundled` checks 60 random graphs against the language's rules. Of 400, the old rule failed 22 and the new one none.
Our first version of that check was too strict: a member may run before what another member imports, in Node.js too.

The first form of that rule rewrote each call of such a function, and a tester of it (a model) had `init_db()` rewritten in a text, and in a method's name.
Now only the function's definition is wrapped, so calls stay as they are. `TestTheBundlerLeavesAnAppsTextsAndMethodsAlone` shows that.
