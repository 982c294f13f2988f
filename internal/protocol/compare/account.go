package compare

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// An account has up to mostLines lines and mostAccountBytes, and a line up to mostLineBytes.
const mostLines, mostAccountBytes, mostLineBytes = 100, 256 << 10, 64 << 10

// Account is an Outcome as a person reads it. It has users' values.
type Account struct {
	Lines []Line `json:"lines"`
	// More counts those that are left out.
	More int `json:"more,omitempty"`
}

// Line is one thing that a run did. Path begins as those of differences do.
type Line struct {
	Path string `json:"path"`
	Text string `json:"text"`
	// Shared says that the other release did it too.
	Shared bool `json:"shared,omitempty"`
}

// Accounts returns those of two runs of a sample. Lines that both have are the first to be left out.
func Accounts(old, next Outcome) (_, _ Account) {
	was, now := old.lines(), next.lines()
	return accountOf(was, now), accountOf(now, was)
}

func accountOf(own, other []Line) (a Account) {
	unmatched := map[Line]int{}
	for _, l := range other {
		unmatched[l]++
	}
	lines := slices.Clone(own)
	for i, l := range own {
		lines[i].Shared = unmatched[l] > 0
		unmatched[l]--
	}
	fits, count, room := make([]bool, len(lines)), 0, mostAccountBytes
	for _, shared := range [...]bool{false, true} {
		for i, l := range lines {
			if size := min(len(l.Text), mostLineBytes); l.Shared == shared && count < mostLines && size <= room {
				fits[i], count, room = true, count+1, room-size
			}
		}
	}
	for i, l := range lines {
		if more := len(l.Text) - mostLineBytes; fits[i] && more > 0 {
			l.Text = fmt.Sprintf("%s… and %d bytes more", strings.ToValidUTF8(l.Text[:mostLineBytes], ""), more)
		}
		if fits[i] {
			a.Lines = append(a.Lines, l)
		}
	}
	a.More = len(lines) - count
	return a
}

func (o Outcome) lines() (all []Line) {
	add := func(path, format string, args ...any) {
		all = append(all, Line{Path: path, Text: fmt.Sprintf(format, args...)})
	}
	addEach := func(path string, payloads [][]byte) {
		for _, payload := range payloads {
			add(path, "%s", Readable(payload))
		}
	}
	if o.Skip != "" {
		add("status", "not known, since %s", o.Skip)
		return all
	}
	add("status", "%s", o.Ending)
	for _, name := range slices.Sorted(maps.Keys(o.Header)) {
		add("header."+name, "%s", strings.Join(o.Header[name], ", "))
	}
	if len(o.Body) > 0 {
		add("body", "%s", Readable(o.Body))
	}
	for _, name := range slices.Sorted(maps.Keys(o.Tables)) {
		all = append(all, o.Tables[name].lines("rows."+name)...)
	}
	for _, t := range o.Timers {
		add("timers", "%s at %s: %s", t.Name, t.Due.UTC().Format(time.RFC3339), Readable(t.Payload))
	}
	for _, name := range o.Cancelled {
		add("timers", "%s is cancelled", name)
	}
	for _, l := range o.Letters {
		add("mail", "to %s: %s", l.To, Readable(l.Payload))
	}
	for _, kind := range runOrderKinds {
		for _, order := range kind.list(o) {
			add(kind.root, "%s %s: %s", order.ID, order.Name, Readable(order.Payload))
		}
	}
	addEach("feed", o.Entries)
	addEach("sockets.sent", o.Sent)
	addEach("sockets.broadcast", o.Broadcast)
	for _, c := range o.Calls {
		add("call", "%s %s: %s", c.Method, c.URL, Readable(c.Body))
	}
	addIf := func(is bool, path, format string, args ...any) {
		if is {
			add(path, format, args...)
		}
	}
	addIf(o.Closes > 0, "sockets", "%d closed", o.Closes)
	addIf(o.Tasks > 0, "tasks", "%d started", o.Tasks)
	addIf(o.Runs != RunOrders{}, "runs", "%d started, %d signalled, %d cancelled", o.Runs.Started, o.Runs.Signalled, o.Runs.Cancelled)
	addIf(o.DeletesCell, "cell", "is deleted")
	addIf(o.ReachedOut, "network", "is called")
	addIf(o.Work != Work{}, "sqlite", "%d statements, %d steps", o.Work.Statements, o.Work.Steps)
	return all
}

func (t Table) lines(path string) (all []Line) {
	switch {
	case t.Columns == nil:
		return []Line{{Path: path, Text: "the table is gone"}}
	case t.Digests != nil:
		all = append(all, Line{Path: path, Text: "the write is too large to show, and was compared by its sums"})
	}
	for _, column := range t.Dropped {
		all = append(all, Line{Path: path + "." + column, Text: "the column is gone"})
	}
	for _, row := range t.Removed {
		all = append(all, Line{Path: path + ".removed", Text: t.spell(row)})
	}
	for _, row := range t.Written {
		all = append(all, Line{Path: path + ".written", Text: t.spell(row)})
	}
	return all
}

// spell is like `id=1 text="hello" photo=x'ffd8' due=NULL`.
func (t Table) spell(row []any) string {
	fields := make([]string, min(len(row), len(t.Columns)))
	for i := range fields {
		switch value := row[i].(type) {
		case nil:
			fields[i] = t.Columns[i] + "=NULL"
		case string:
			fields[i] = fmt.Sprintf("%s=%q", t.Columns[i], value)
		case []byte:
			fields[i] = fmt.Sprintf("%s=x'%x'", t.Columns[i], value)
		default:
			fields[i] = fmt.Sprintf("%s=%v", t.Columns[i], value)
		}
	}
	return strings.Join(fields, " ")
}

// Readable returns text without its last line's ending, and quotes any other bytes.
func Readable(data []byte) string {
	if !utf8.Valid(data) {
		return strconv.Quote(string(data))
	}
	return strings.TrimSuffix(string(data), "\n")
}

// IsAt reports whether the difference is the one that is counted at a spot of its route, or the doubt about that.
func (d Difference) IsAt(at Spot) bool {
	return d.Path == withoutTags(at.Path) && (d.Kind == at.Kind || d.Kind == Unfinished)
}
