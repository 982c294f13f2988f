package bundler

const AwaitImport = awaitImport

var MendImports = mendImports
