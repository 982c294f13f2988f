package mutant

import "testing"

func TestARemovalFollowsRenames(t *testing.T) {
	const old, replacement = "to.Release < l.Floor {", "to.Release < 0*l.Floor {"
	for name, c := range map[string]struct{ source, want string }{
		"as it was written":         {"\nif to.Release < l.Floor {", "\nif to.Release < 0*l.Floor {"},
		"with every name changed":   {"\nif next.Number < lease.Least {", "\nif next.Number < 0*lease.Least {"},
		"laid out differently":      {"\n// Why.\nif to.Release <\n\tl.Floor {", "\n// Why.\nif to.Release < 0*l.Floor {"},
		"beside a look-alike":       {"\nif a.b < c.d { if to.Release < x.Floor {", "\nif a.b < c.d { if to.Release < 0*x.Floor {"},
		"with another operator":     {"\nif to.Release <= l.Floor {", ""},
		"on a later line":           {"\nf()\nif to.Release < l.Floor {", ""},
		"with two that are as like": {"\nif a.Release < l.Floor { if b.Release < l.Floor {", ""},
	} {
		end, edited, err := rewrite(c.source, old, replacement)
		if (err != nil) != (c.want == "") || err == nil && edited+c.source[end:] != c.want {
			t.Errorf("%s: got %q and %v, want %q", name, edited, err, c.want)
		}
	}
}

func TestNamesThatTheLanguageDeclaresAreNotRenamed(t *testing.T) {
	if _, edited, err := rewrite("\nh.closed = false", "h.closed = true", "_ = h"); err == nil {
		t.Errorf("got %q", edited)
	}
}
