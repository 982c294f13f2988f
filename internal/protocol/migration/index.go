package migration

import (
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

// An index is a file in which a tool lists its migrations: Drizzle's journal, or Atlas's sums.
const drizzleJournal, atlasSums = "meta/_journal.json", "atlas.sum"

var drizzleSnapshot = lazy.Regexp(`^(.*/)?meta/\d+_snapshot\.json$`)

// Indexes returns the paths that an index may have, from the folder whose migrations it lists.
func Indexes() []string { return []string{drizzleJournal, atlasSums} }

func isIndex(file string) bool {
	return slices.ContainsFunc(Indexes(), func(index string) bool { return strings.HasSuffix("/"+file, "/"+index) })
}

// checkNoLostIndex fails for a folder of Drizzle's that has been embedded without its journal.
func checkNoLostIndex(paths []string) error {
	for _, p := range paths {
		if match := drizzleSnapshot().FindStringSubmatch(p); match != nil {
			return fmt.Errorf("%s is missing, which says what Drizzle runs: embed the folder with `//go:embed all:FOLDER`, "+
				"since Go otherwise leaves out names that begin with _", match[1]+drizzleJournal)
		}
	}
	return nil
}

// orderByIndex fails unless the index lists just those migrations.
func (f Folder) orderByIndex(index string, migrations []string) (ordered []string, _ error) {
	listed, err := listedIn(index, f[index])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", index, err)
	}
	for _, p := range listed {
		if _, exists := f[p]; !exists || slices.Contains(ordered, p) {
			return nil, fmt.Errorf("%s is missing, or %s lists it twice", p, index)
		}
		// Atlas can also keep the sums of another tool's files, with those that undo.
		if path.Base(index) != atlasSums || slices.Contains(migrations, p) {
			ordered = append(ordered, p)
		}
	}
	for _, p := range migrations {
		if !slices.Contains(ordered, p) {
			return nil, fmt.Errorf("%s is not listed in %s, so its tool would not run it: take it out of the folder, or have the tool list it", p, index)
		}
	}
	if path.Base(index) == atlasSums {
		if err := f.checkNumbering(index, ordered); err != nil {
			return nil, err
		}
	}
	return ordered, nil
}

// checkNumbering fails if Atlas has listed the files of a tool that goes by their numbers in another order.
func (f Folder) checkNumbering(index string, listed []string) error {
	last := ""
	for _, p := range listed {
		if versionIn(p) == nil || !namingOf(p).numbered && !numberingMarker.MatchString(f[p]) {
			continue
		}
		if slices.CompareFunc(versionIn(p), versionIn(last), compareNumbers) < 0 {
			return fmt.Errorf("%s comes before %s by its number, but not in %s, and tools differ in which they go by: "+
				"leave that file out to go by the numbers, or give both versions the same number of digits", p, last, index)
		}
		last = p
	}
	return nil
}

func listedIn(index, text string) (paths []string, _ error) {
	if folder, isAtlas := strings.CutSuffix(index, atlasSums); isAtlas {
		for line := range strings.Lines(text) {
			if name, _, isFile := strings.Cut(line, " h1:"); isFile {
				paths = append(paths, path.Join(folder, name))
			}
		}
		return paths, nil
	}
	var journal struct{ Entries []struct{ Tag string } }
	err := json.Unmarshal([]byte(strings.TrimPrefix(text, "\ufeff")), &journal)
	for _, entry := range journal.Entries {
		paths = append(paths, path.Join(strings.TrimSuffix(index, drizzleJournal), entry.Tag+".sql"))
	}
	return paths, err
}
