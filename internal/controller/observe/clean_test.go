package observe

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestOnlyLastWordsThatQuoteNoRequestAreRepeated(t *testing.T) {
	o := &Fleet{Mask: strings.NewReplacer("hunter2", "[secret]").Replace}
	starting, serving := &Node{}, &Node{Report: &control.Report{}}
	dryRun, forgotten := &Node{}, &Node{}
	o.DryRun.ID = 2
	dryRun.Release, forgotten.Release = -2, -1
	for _, c := range []struct {
		node       *Node
		line, want string
	}{
		{starting, "", ""},
		{starting, "the key hunter2 is\x1b wrong", "; logged: the key [secret] is  wrong"},
		{dryRun, "the key is hunter2", "; logged: the key is [secret]"},
		{forgotten, "the key is hunter3", ""},
		{serving, "fatal error: concurrent map writes", "; logged: fatal error: concurrent map writes"},
		{serving, "panic: no such user: ada", ""},
		{serving, "GET /?token=abc", ""},
	} {
		if got := o.lastWords(c.node, c.line); got != c.want {
			t.Errorf("%q: got %q, want %q", c.line, got, c.want)
		}
	}
}
