package migration

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	// versioned finds the version that begins the name of a file, or of a folder that has one migration. It matches lower case.
	versioned = regexp.MustCompile(`(?:^|/)v?(\d+(?:[._-]\d+)*)[^/]*$|(?:^|/)v?(\d+(?:[._-]\d+)*)[^/]*/(?:up|migration)\.\w+$`)
	// dashedMoment is Diesel's later spelling of a version, which it sorts among those without dashes.
	dashedMoment = regexp.MustCompile(`^(\d{4})-(\d\d)-(\d\d)-(\d{6})`)
	digits       = regexp.MustCompile(`\d+`)
	date         = regexp.MustCompile(`^20\d\d|^\d{6}`)

	// Of the tools whose files have plain names, goose and sql-migrate compare numbers, and dbmate compares text.
	numberingMarker = regexp.MustCompile(`(?im)^\s*--\s*\+ ?(goose|migrate) up\b`)
	dbmateMarker    = regexp.MustCompile(`(?im)^\s*--\s*migrate:up\b`)
)

// naming is a way in which tools name their migrations. A tool passes over files that are named in another.
type naming struct {
	pattern *regexp.Regexp
	// ownFolder says that each migration has a folder, and that their names are compared as text. numbered says that versions are compared as numbers.
	ownFolder, numbered bool
	// nested says that the tool also looks in subfolders.
	nested bool
}

var namings = []naming{
	{pattern: regexp.MustCompile(`^migration\.sql$`), ownFolder: true},                    // Prisma
	{pattern: regexp.MustCompile(`^up\.sql$`), ownFolder: true},                           // Diesel
	{pattern: regexp.MustCompile(`^V\d[\d._]*(__|\.sql$)`), numbered: true, nested: true}, // Flyway
	{pattern: regexp.MustCompile(`^\d+_.*\.up\.sql$`), numbered: true},                    // golang-migrate
	{pattern: regexp.MustCompile(`^\d.*\.sql$`)},
	{pattern: regexp.MustCompile(``)},
}

func namingOf(file string) naming {
	return namings[slices.IndexFunc(namings, func(n naming) bool { return n.pattern.MatchString(path.Base(file)) })]
}

// split returns the folder in which the tool finds a migration, and the name that this has there.
func (n naming) split(file string) (folder, name string) {
	if n.ownFolder {
		file = path.Dir(file)
	}
	return path.Split(file)
}

// orderByNames sorts migrations by their versions, as numbers. It fails where their tool may go by another order, or leave one out.
func (f Folder) orderByNames(migrations []string) ([]string, error) {
	versions := map[string][]string{}
	for _, p := range migrations {
		if versions[p] = versionIn(p); versions[p] == nil {
			return nil, fmt.Errorf("%s has no place in the order: begin its name with a number, or take it out of the folder", p)
		}
	}
	compare := func(a, b string) int { return slices.CompareFunc(versions[a], versions[b], compareNumbers) }
	ordered := slices.SortedStableFunc(slices.Values(migrations), compare)
	for i, p := range ordered[1:] {
		if compare(ordered[i], p) == 0 {
			return nil, fmt.Errorf("%s and %s have the same version", ordered[i], p)
		}
		if err := f.checkNeighbours(ordered[i], p); err != nil {
			return nil, err
		}
	}
	return ordered, nil
}

// checkNeighbours fails unless one tool runs both migrations, and in this order.
func (f Folder) checkNeighbours(a, b string) error {
	n := namingOf(a)
	folderA, nameA := n.split(a)
	folderB, nameB := n.split(b)
	if path.Base(a) == "up.sql" {
		nameA, nameB = dieselVersion(nameA), dieselVersion(nameB)
	}
	switch {
	case n != namingOf(b):
		return fmt.Errorf("%s and %s are named in the ways of two tools, and each would run only its own: rename one, or take it out of the folder", a, b)
	case folderA != folderB && !n.nested:
		return fmt.Errorf("%s and %s are in two folders, and their tool reads only one: move one, or take it out", a, b)
	case nameA >= nameB && !n.numbered && (n.ownFolder || f.mayGoByText(a, b)):
		return fmt.Errorf("%s comes before %s by its number, but not by its name, and tools differ in which they go by: "+
			"give both versions the same number of digits, in the order in which they are to run", a, b)
	}
	return nil
}

func dieselVersion(name string) string {
	version, _, _ := strings.Cut(name, "_")
	return strings.ReplaceAll(version, "-", "")
}

// mayGoByText reports whether the order of two plain names may be meant as that of text. Plain counting, as from 9 to 10, is not.
func (f Folder) mayGoByText(a, b string) bool {
	first, second := versionIn(a), versionIn(b)
	switch {
	case len(first) < len(second) && slices.Equal(first, second[:len(first)]): // The digits of 3_2fa.sql may be a part of its title.
		return true
	case numberingMarker.MatchString(f[a]):
		return false
	}
	return dbmateMarker.MatchString(f[a]) || date.MatchString(first[0]) && date.MatchString(second[0])
}

// versionIn returns the numbers of a path's version, without leading zeros, or nil.
func versionIn(file string) (numbers []string) {
	if match := versioned.FindStringSubmatch(strings.ToLower(file)); match != nil {
		for _, number := range digits.FindAllString(dashedMoment.ReplaceAllString(match[1]+match[2], "$1$2$3$4"), -1) {
			numbers = append(numbers, strings.TrimLeft(number, "0"))
		}
	}
	return numbers
}

func compareNumbers(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
