# A module ran before what a barrel file exported

**Found by** an independent tester of the clients (a model).

**How it showed.** A route was loaded by `import()`. It imported a file whose `export *` named a module with a top-level `await`. The route ran first, and saved orders without their discount for as long as its guest lived.

**Cause.** esbuild makes a function of each module that an `import()` reaches. It awaits that for an `import`, but not for an `export *`.

**Fix.** The bundler adds the `await`. An `import()` whose result is not used is printed in the same way, and must not be awaited, so esbuild's metafile says which it is.

A tester of the fix (a model) showed that scripts for browsers had neither this nor [the rule for cycles](bug-bundle-hangs-on-import-cycle.md). They are now mended first, and minified afterwards.
The next tester (a model) found two faults in that: a page's own `Map` hid the helper's, and `process.env.NODE_ENV` had become `development`, since esbuild derives it from minifying.

**Tests:** `TestAScriptForBrowsersLoadsItsModulesInOrder`, `TestALateImportAwaitsWhatABarrelExports`, and half of the imports in `TestRandomModulesLoadAsTheyWouldUnbundled`.
