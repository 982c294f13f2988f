package celldb

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func forcedIn(t *testing.T, p *Pool, file []byte, migrations []string) *cell {
	spool := memory(bytes.Clone(file))
	size := testkit.Must(p.Import(t.Context(), &spool, int64(len(file)), ImportRules{Migrations: migrations, Force: true}))
	return &cell{file: spool[:size], migrations: migrations}
}

func TestAnImportTakesOnlyTheCellsOwnFormOfTimes(t *testing.T) {
	for own, p := range map[string]*Pool{givenNoon: newPool(t), fixedNoon: newFixedPool(t)} {
		for _, text := range []string{
			givenNoon, fixedNoon, "2027-01-08 12:00:00.500 +00:00", "2027-01-08 14:00:00.5 +0200 +0200", "2027-01-08 12:00:00.5+00:00",
			"2027-01-08T13:00:00.5+01", "2027-01-08T12:00:00.500Z", "2027-01-08 12:00:00.5 UTC", "Fri, 08 Jan 2027 12:00:00 GMT",
		} {
			file := ordinaryFile(t, fmt.Sprintf(`%s; INSERT INTO events VALUES ('%s'); PRAGMA user_version = 1`, events[0], text))
			_, err := importBytes(t, p, file, events)
			if errors.Is(err, ErrUnfit) == (text == own) {
				t.Errorf("%s among %s: %v", text, own, err)
			}
			if _, cure, refused := strings.Cut(fmt.Sprint(err), "UPDATE"); refused && text[0] == '2' {
				c := forcedIn(t, p, file, events)
				want := map[string]string{fixedNoon: fixedNoon, givenNoon: "2027-01-08T12:00:00.5Z"}[own]
				if got := c.run(p, "UPDATE"+cure, `SELECT 'at ' || at FROM events`); !strings.HasSuffix(got, "[at "+want+"]") {
					t.Errorf("%s among %s is cured to %s", text, own, got)
				}
			}
		}
	}
}

func TestAnImportKnowsTimesWithoutColonsOrCenturies(t *testing.T) {
	for text, isTime := range map[string]bool{
		"20270131T100000Z": true, "31/01/27 10:00:00": true, "1.2.27 9:00": true, "20270131": false, "31/01/27": false, "10:00:00.5-01:00": false, "10:00-11:00-12:00": false,
	} {
		file := ordinaryFile(t, fmt.Sprintf(`%s; INSERT INTO events VALUES ('%s'); PRAGMA user_version = 1`, events[0], text))
		if _, err := importBytes(t, newFixedPool(t), file, events); errors.Is(err, ErrUnfit) != isTime {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestACellThatWasForcedInCanBeExported(t *testing.T) {
	p := newPool(t)
	for column, foreign := range map[string]string{"b COLLATE nocase": respelled("nocase", "LOCALIZED"), "b AS (upper(a)) STORED": respelled("upper", "shout")} {
		c := forcedIn(t, p, ordinaryFile(t, `CREATE TABLE u (a); INSERT INTO u VALUES ('deleted text'); CREATE TABLE t (a, `+column+`); INSERT INTO t (a) VALUES ('kept')`+foreign), nil)
		c.run(p, `DELETE FROM u`)
		testkit.Must(0, c.transact(p, func(s *Session) error { return Features.Remember(s, "recorded answer") }))
		var spool memory
		size, err := p.Export(t.Context(), whole(c.file), &spool)
		if err != nil {
			t.Errorf("%s: %v", column, err)
			continue
		}
		export := []byte(spool[:size])
		if bytes.Contains(export, []byte("deleted text")) || bytes.Contains(export, []byte("recorded answer")) {
			t.Errorf("%s: the export has more than the app's rows", column)
		}
		if got := forcedIn(t, p, export, nil).run(p, `SELECT a FROM t`); got != "[a][kept]" {
			t.Errorf("%s: the export has %s", column, got)
		}
	}
}

func TestAnImportTakesNoDateForHours(t *testing.T) {
	for _, text := range []string{"2027:01:31 10:00:00", "20270131-10:00:00.123", "2027-01-31-10:00:00", "2027:01:31:10:00", "20270131:10:00", "10:00:00 31.01.2027", "10:00:00-2027-01-31"} {
		file := ordinaryFile(t, fmt.Sprintf(`%s; INSERT INTO events VALUES ('%s'); PRAGMA user_version = 1`, events[0], text))
		if _, err := importBytes(t, newFixedPool(t), file, events); !errors.Is(err, ErrUnfit) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAnImportTakesTimesOfDayAndDurations(t *testing.T) {
	for _, text := range []string{"9:00:00.123456", "09:00:00.123456", "-1:30:00.500000", "1000:00:00", "09:00:00.123456+01:00", "09:00:00 -0500"} {
		file := ordinaryFile(t, fmt.Sprintf(`%s; INSERT INTO events VALUES ('%s'); PRAGMA user_version = 1`, events[0], text))
		if _, err := importBytes(t, newFixedPool(t), file, events); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}
