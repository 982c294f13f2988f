package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"unicode"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// words tells the program's own words from users'. Its use is not concurrent.
type words struct {
	*kernel.Program
	// own has the words, in lower case, that are beyond doubt the program's.
	own map[string]bool
	// spelling is that of the old release.
	spelling spelling
}

type spelling func(ctx context.Context, word string) sealed.Spelling

func newWords(program *kernel.Program, old sealed.Process) *words {
	w := &words{Program: program, own: map[string]bool{}}
	w.spelling = func(_ context.Context, word string) sealed.Spelling { return sealed.SpellingIn(program, word) }
	if program.Confined {
		w.spelling = spellingBy(old, w.spelling)
	}
	between := func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for word := range strings.FieldsFuncSeq(strings.ToLower(strings.Join(program.App.Migrations, " ")), between) {
		w.own[word] = true
	}
	return w
}

// of returns the words that may be shown of a trial's outcomes. Each is a whole word of the program. Its libraries have words such as "mark"
// too, so one that names no column and no field must also be in neither the cell's rows nor the request.
func (w *words) of(ctx context.Context, t sealed.Trial) compare.Words {
	usersData := sync.OnceValues(func() ([]byte, error) { return w.usersData(ctx, t) })
	return func(word string) bool {
		lower := strings.ToLower(word)
		if w.own[lower] {
			return true
		}
		switch spelled := w.spelling(ctx, word); {
		case !spelled.Has:
		case spelled.NamesField:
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
		_, target := request.SplitURI(r)
		if first := evidence.FirstWord(pathOf(r)); w.Vocabulary.BeginsPath(first) {
			target = strings.Replace(target, first, "", 1)
		}
		data = append(fmt.Appendln(data, target, r.Header), r.Body...)
	}
	cell, err := w.Pool.Open(ctx, bytes.NewReader(t.File), int64(len(t.File)))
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
