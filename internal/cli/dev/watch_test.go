package dev

import (
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/testkit/tsapp"
)

func wantWatched(t *testing.T, root string, saves map[string]bool) {
	app := filepath.Join(root, "app")
	inputs := inputsOf(t.Context(), app)
	for path, want := range saves {
		before := fingerprint(app, inputs)
		tsapp.Write(root, path, "// This text has another length than the last.")
		if seen := fingerprint(app, inputs) != before; seen != want {
			t.Errorf("a save of %s is seen: %t", path, seen)
		}
	}
}

func TestASaveOfWhatABundleImportsIsSeenWhereverItIs(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"app/package.json": "{}", "app/.hidden.ts": "", "sql/1.sql": "SELECT 1", "shared/word.ts": "let broken = ;", "web/page.ts": `import "./part"`, "web/part.ts": "",
		"app/index.ts": `import "../shared/word"; import "./.hidden"; import "migrations:../sql"; import "browser:../web/page.ts";`,
	} {
		tsapp.Write(root, path, text)
	}
	wantWatched(t, root, map[string]bool{
		"shared/word.ts": true, "shared/new.ts": true, "app/.hidden.ts": true, "sql/2.sql": true, "web/part.ts": true, "app/any.txt": true,
		"shared/out.txt": false, "other/word.ts": false, "app/.sluice/data": false,
	})
}

func TestASaveOfWhatAGoAppImportsIsSeenWhereverItIs(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"go.mod": "module shop\ngo 1.24", "app/main.go": `package main; import _ "shop/shared"`, "shared/word.go": "package shared", "other/other.go": "package other",
	} {
		tsapp.Write(root, path, text)
	}
	wantWatched(t, root, map[string]bool{"shared/word.go": true, "shared/new.go": true, "go.mod": true, "other/other.go": false})
}
