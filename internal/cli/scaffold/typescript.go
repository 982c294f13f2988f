package scaffold

import (
	"errors"

	"sluice.dev/sluice/internal/bundler"
)

// ArchiveFile is where an app in TypeScript keeps the npm package. Its package.json names that file, so it needs no registry for it.
const ArchiveFile = LibraryDir + ".tgz"

// TypeScriptApp is App for TypeScript.
func TypeScriptApp(dir, name string) error {
	archive, err := bundler.Archive()
	app := files{ArchiveFile: archive}
	if err := errors.Join(err, app.addTemplates("template/fleet.yaml.txt", name), app.addTemplates("template-typescript", name)); err != nil {
		return err
	}
	return app.create(dir, "/node_modules/\n")
}

// TypeScriptLibrary writes the npm package into the app in dir, in place of any earlier one.
func TypeScriptLibrary(dir string) error {
	archive, err := bundler.Archive()
	if err != nil {
		return err
	}
	return files{ArchiveFile: archive}.write(dir)
}
