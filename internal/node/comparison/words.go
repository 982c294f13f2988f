package comparison

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/launch"
)

// maxLookups bounds the words that one round looks for, since each is a search of some megabytes. Later ones count as users'.
const maxLookups = 1500

// words tells the program's own words from users'. Its use is not concurrent.
type words struct {
	pool *celldb.Pool
	// text has the program's constants and the names of its types' fields. It is read at the first need.
	text  func() []byte
	known map[uint64]bool
	// own has the words, in lower case, that are beyond doubt the program's.
	own map[string]bool
}

func newWords(nodeDir string, program *kernel.Program) *words {
	w := &words{pool: program.Pool, known: map[uint64]bool{}, own: map[string]bool{}}
	w.text = sync.OnceValue(func() []byte { return programText(nodeDir) })
	between := func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for word := range strings.FieldsFuncSeq(strings.ToLower(strings.Join(program.App.Migrations, " ")), between) {
		w.own[word] = true
	}
	return w
}

// programText is a bundle's script, or an executable's constants. It is empty if they cannot be read, and paths then name no key.
func programText(nodeDir string) []byte {
	if script, err := os.ReadFile(filepath.Join(nodeDir, launch.GuestScript)); err == nil {
		return script
	}
	path, _ := os.Executable()
	program, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer program.Close()
	section := program.Section(".rodata")
	if section == nil {
		return nil
	}
	text, _ := section.Data()
	return text
}

// spells is a compare.Words.
func (w *words) spells(word string) bool {
	sum := xxhash.Sum64String(word)
	if _, ok := w.known[sum]; !ok && len(w.known) < maxLookups {
		w.known[sum] = bytes.Contains(w.text(), []byte(word))
	}
	return w.known[sum]
}

// of returns the words that may be shown of a trial's outcomes. A program's constants lie end to end, so it spells many short names by chance.
// A word is therefore shown only if the migrations or a struct's tag have exactly that, or if neither the cell's rows nor the request have it.
func (w *words) of(ctx context.Context, t sealed.Trial) compare.Words {
	usersData := sync.OnceValues(func() ([]byte, error) { return w.usersData(ctx, t) })
	return func(word string) bool {
		lower := strings.ToLower(word)
		switch {
		case w.own[lower], !w.spells(word):
		case w.spells(`:"` + word + `"`), w.spells(`:"` + word + `,`):
			w.own[lower] = true
		default:
			if data, err := usersData(); err == nil && !bytes.Contains(data, []byte(lower)) {
				w.own[lower] = true
			}
		}
		return w.own[lower]
	}
}

// usersData returns all that users have put into a trial's request and its cell's rows, in lower case.
func (w *words) usersData(ctx context.Context, t sealed.Trial) ([]byte, error) {
	data := fmt.Appendln(nil, t.Cell, t.Caller)
	if r := t.Request; r != nil {
		_, query, _ := strings.Cut(r.URI, "?")
		data = append(fmt.Appendln(data, query, w.usersSegments(r.URI), r.Header), r.Body...)
	}
	cell, err := w.pool.Open(ctx, bytes.NewReader(t.File), int64(len(t.File)))
	if err != nil {
		return nil, err
	}
	defer cell.Close()
	tables, err := cell.Columns()
	for table, columns := range tables {
		err = errors.Join(err, cell.EachRow(table, columns, func(row celldb.Row) {
			for _, value := range row.Values() {
				switch value.(type) {
				case string, []byte:
					data = fmt.Appendf(data, "%s\n", value)
				}
			}
		}))
	}
	return bytes.ToLower(data), err
}

// segment returns a segment of a path if the program spells it with its slash, and otherwise a star.
func (w *words) segment(segment string) string {
	if segment == "" || w.spells("/"+segment) {
		return segment
	}
	return "*"
}

// usersSegments returns those of a URI's path that are not the program's.
func (w *words) usersSegments(uri string) []string {
	path, _, _ := strings.Cut(uri, "?")
	return slices.DeleteFunc(strings.Split(path, "/"), func(segment string) bool { return w.segment(segment) == segment })
}

// route returns the name under which a sample's findings are shown. One that was made up from a path may have a user's name in it.
func (w *words) route(s *sample) string {
	r := s.trial.Request
	if !request.IsClients(r) || !strings.HasSuffix(s.route, guessedRoute(r)) {
		return s.route
	}
	segments := strings.Split(s.route, "/")
	for i := 1; i < len(segments); i++ {
		if segments[i] = w.segment(segments[i]); segments[i] == s.trial.Cell || segments[i] != "" && segments[i] == s.trial.Caller.Name {
			segments[i] = "*"
		}
	}
	return strings.Join(segments, "/")
}
