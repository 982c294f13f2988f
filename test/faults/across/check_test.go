package across

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/sluicefeed"
)

func emit(epoch, seq int64, id, after string) sluicefeed.Entry {
	return sluicefeed.Entry{Cell: "a", Position: sluicefeed.Position{Epoch: epoch, Seq: seq}, Kind: sluicefeed.Emit, Payload: fmt.Appendf(nil, `{"id":%q,"after":%q}`, id, after)}
}

func sound() Record {
	restore := sluicefeed.Entry{Cell: "a", Position: sluicefeed.Position{Epoch: 2, Seq: 1}, Kind: sluicefeed.Restore}
	r := Record{
		Entries:      []sluicefeed.Entry{emit(1, 1, "x", ""), emit(1, 2, "y", "x"), emit(1, 1, "x", ""), restore, emit(2, 2, "z", "x")},
		Replacements: []Replacement{{Cell: "a", Kind: sluicefeed.Restore}},
	}
	for _, id := range []string{"x", "y", "z"} {
		r.Writes = append(r.Writes, Write{Cell: "a", ID: id, As: 2, Known: 2, Told: 2, Status: 200})
	}
	return r
}

func TestTheCheckFindsEachPlantedError(t *testing.T) {
	if broken := sound().Check(); broken != nil {
		t.Fatal(broken)
	}
	for _, c := range []struct {
		want  string
		plant func(*Record)
	}{
		{"a removed member wrote", func(r *Record) { r.Writes[0].Known = 3 }},
		{"a stale answer", func(r *Record) { r.Writes = append(r.Writes, Write{As: 3, Known: 3, Told: 2, Status: 403}) }},
		{"an entry of a write that was not saved", func(r *Record) { r.Writes[1].Status = 503 }},
		{"an entry of a write that was not saved", func(r *Record) { r.Writes = r.Writes[1:] }},
		{"an entry of a write that was not saved", func(r *Record) { r.Entries = append(r.Entries, emit(2, 3, "z", "z")) }},
		{"a lost entry", func(r *Record) { r.Entries = slices.Delete(r.Entries, 1, 2) }},
		{"a lost entry", func(r *Record) { r.Replacements[0].Kind = sluicefeed.Import }},
		{"a gap", func(r *Record) { r.Entries = r.Entries[1:] }},
		{"an entry out of order", func(r *Record) { r.Entries[1], r.Entries[3] = r.Entries[3], r.Entries[1] }},
		{"two entries at one position", func(r *Record) { r.Entries[2] = emit(1, 1, "y", "") }},
		{"no new epoch", func(r *Record) { r.Entries[3].Position = sluicefeed.Position{Epoch: 1, Seq: 3} }},
		{"an entry that does not follow", func(r *Record) { r.Entries[1] = emit(1, 2, "y", "") }},
	} {
		r := sound()
		c.plant(&r)
		if broken := strings.Join(r.Check(), "\n"); !strings.Contains(broken, c.want) {
			t.Errorf("got %q, want %q", broken, c.want)
		}
	}
}
