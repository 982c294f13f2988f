package supervisor

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/logs"
)

func TestASearchTakesTheNewestLinesThatMatch(t *testing.T) {
	at := func(second int) time.Time { return time.Date(2027, 1, 1, 0, 0, second, 0, time.UTC) }
	text := strings.Join([]string{
		"time=2027-01-01T00:00:01.000Z cell=a 1", "printed 2", "time=2027-01-01T01:00:03.000+01:00 cell=b request=r 3", erasedLine + "   ", "",
		"time=2027-01-01T00:00:04.000Z cell=a 4", "unfinished cell=a 5",
	}, "\n")
	for want, order := range map[string]logs.Order{
		"12345":    {},
		"145":      {Filter: logs.Filter{Cell: "a"}},
		"3":        {Filter: logs.Filter{Request: "r"}},
		"2345":     {Filter: logs.Filter{Since: at(2)}},
		"45, more": {Filter: logs.Filter{Cell: "a"}, Lines: 2},
	} {
		found, got := searchText(text, at(9), order), ""
		for _, e := range found.Entries {
			got += e.Line[len(e.Line)-1:]
		}
		if found.More {
			got += ", more"
		}
		if got != want {
			t.Errorf("%+v finds %q, want %q", order, got, want)
		}
	}
	if found := searchText(strings.Repeat("x", longestFound+1), at(9), logs.Order{}); found.Entries[0].Line != tooLong {
		t.Error("a very long line is returned")
	}
}
