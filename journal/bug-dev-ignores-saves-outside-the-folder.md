# `sluice dev` ignored saves outside the app's folder (SIDE9)

**Found by** a tester (a model) who used Sluice as a newcomer.

**How it showed.** A save of `../shared/word.ts` was not deployed, and nothing was said.

**Cause.** Only the app's folder was watched.

**Fix.** Before each deploy, `dev` asks the bundler or `go list` what the app is built from, and watches that too. The bundler's metafile would not do: a failed build has none, and that is when a save matters most. So a plugin notes each file as it is loaded.

**Cost.** One more bundling or listing for each save. An import of a missing file, in an outside folder from which nothing else is imported, is still seen only at the next other save.

**Tests.** `TestASaveOfWhatABundleImportsIsSeenWhereverItIs` and `TestASaveOfWhatAGoAppImportsIsSeenWhereverItIs`.
