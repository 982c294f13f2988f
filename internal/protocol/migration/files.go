package migration

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

// These patterns match paths in lower case.
var (
	// downFile has the names that golang-migrate, sqlx, Diesel, Postgrator, yoyo and Flyway give to a file that undoes another.
	downFile = lazy.Regexp(`(?:^|[./])(?:down|undo|rollback)\.sql$|(?:^|/)\d+\.undo\.[^/]*$|(?:^|/)u\d[\d._]*__[^/]*$`)
	// downTwin matches a name such as 3-tags-down.sql. That undoes 3-tags-up.sql if there is one, but 4_scale_down.sql is a migration.
	downTwin = lazy.Regexp(`^(.*[_-])down\.sql$`)
	// unrunnable has programs and templates, and the other endings that golang-migrate takes.
	unrunnable = lazy.Regexp(`\.(?:go|[cm]?[jt]s|py|rb|java|rs|sh|fizz|sql\.(?:txt|tmpl))$|\.up\.\w+$`)
)

// Folder has the files of a folder and its subfolders, by their paths. It needs the text of those for which IsRead holds.
type Folder map[string]string

// IsRead reports whether the text of a file has a say in what runs.
func IsRead(file string) bool {
	return isSQL(file) || isSQL(strings.TrimSuffix(file, flywaySettings)) || isIndex(file)
}

// IsNumbered reports whether a file is SQL that has a version, as a migration has.
func IsNumbered(file string) bool { return isSQL(file) && versionIn(file) != nil }

const flywaySettings = ".conf"

func isSQL(file string) bool { return strings.EqualFold(path.Ext(file), ".sql") }

// Order returns the paths of the migrations, in the order in which the folder's own tool runs them. It leaves out the
// files that undo a migration, and those that are not SQL. It fails if it cannot tell whether, or when, the tool runs a file.
func (f Folder) Order() ([]string, error) {
	paths := slices.Sorted(maps.Keys(f))
	var picked []string
	for _, p := range paths {
		switch name := strings.ToLower(p); {
		case !isSQL(p) && versionIn(p) != nil && unrunnable().MatchString(name):
			return nil, fmt.Errorf("%s is a migration that is not SQL, or whose name does not end with .sql, and cells would skip it", p)
		case !isSQL(p), undoes(name, paths):
		case strings.Contains(f[p+flywaySettings], "shouldExecute"):
			return nil, fmt.Errorf("%s makes its migration conditional, and a cell runs each: keep only the files that are to run", p+flywaySettings)
		default:
			picked = append(picked, p)
		}
	}
	if len(picked) == 0 {
		return nil, errors.New("the folder has no migration whose name ends with .sql")
	}
	if i := slices.IndexFunc(paths, isIndex); i >= 0 {
		return f.orderByIndex(paths[i], picked)
	}
	if err := checkNoLostIndex(paths); err != nil {
		return nil, err
	}
	return f.orderByNames(picked)
}

func undoes(name string, paths []string) bool {
	twin := downTwin().FindStringSubmatch(name)
	return downFile().MatchString(name) || twin != nil && slices.ContainsFunc(paths, func(p string) bool { return strings.EqualFold(p, twin[1]+"up.sql") })
}
