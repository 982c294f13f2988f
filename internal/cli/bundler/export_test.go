package bundler

const AwaitImport = awaitImport

var BreakCycles = breakCycles
