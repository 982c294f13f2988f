package migration

import (
	"reflect"
	"strings"
	"testing"
)

func TestOnlyLayoutAndCommentsAreOverlooked(t *testing.T) {
	const script = "CREATE TABLE t (a TEXT DEFAULT 'x  y', \"b c\");\nINSERT INTO t VALUES ('it''s -- one\nline', 1 - -2)"
	for name, same := range map[string]string{
		"Windows":    "\ufeff" + strings.ReplaceAll(script, "\n", "\r\n") + "\r\n",
		"spaces":     "\n\t" + strings.NewReplacer(" (", "(", ", ", "\n\t ,").Replace(script),
		"semicolons": strings.Replace(script, ";", ";;", 1) + ";",
		"comments":   "-- it's new\n" + strings.Replace(script, "TABLE t", "TABLE/* \n' */t", 1) + " -- the end",
	} {
		if OfScript(same) != OfScript(script) {
			t.Errorf("%s: the digest changed", name)
		}
	}
	for old, edit := range map[string]string{"x  y": "x y", "b c": "bc", "a TEXT": "aTEXT", "-- one": "-- two", "- -2": "--2", "it''s": "it' 's", ";": "", "'x": "'X"} {
		if OfScript(strings.Replace(script, old, edit, 1)) == OfScript(script) {
			t.Errorf("%q for %q was overlooked", edit, old)
		}
	}
	if OfSchema(`CREATE TABLE "T"([a] text)`) != OfSchema(`create table t (a TEXT)`) || OfSchema(`CHECK (a = 'x')`) == OfSchema(`CHECK (a = 'X')`) {
		t.Error("a schema's digest must overlook the spelling of names, and not that of strings")
	}
}

// list has a migration for each word. Its first letter is the schema that it leaves, and ! fails on an empty database.
func list(words string) List {
	l, failed := List{Tried: true}, false
	for word := range strings.FieldsSeq(words) {
		l.Scripts = append(l.Scripts, OfScript(word))
		if failed = failed || word[0] == '!'; !failed {
			l.Schemas = append(l.Schemas, Digest(word[0]))
		}
	}
	return l
}

func TestALedgerObjectsToWhatCellsWouldSkip(t *testing.T) {
	applied := Ledger{}.With(1, list("a")).With(2, list("a c"))
	failed := applied.WithFailure(list("a c"), 2)
	repaired := failed.With(3, list("a c2"))
	forced := applied.Admit(3, list("a x"))
	for name, c := range map[string]struct {
		ledger    Ledger
		list      string
		covered   bool
		objection string
	}{
		"a new fleet":                  {nil, "a", false, ""},
		"the same":                     {applied, "a c", true, ""},
		"an older program":             {applied, "a", true, ""},
		"appended":                     {applied, "a c d", false, ""},
		"inserted":                     {applied, "a b c", false, "migration 2 is not the one that cells may have applied since release 2, and"},
		"swapped":                      {applied, "c a", false, "since release 1 (it was migration 2)"},
		"edited":                       {applied, "a c2", false, "migration 2 is not"},
		"replaced after a rollback":    {applied.With(3, list("a")), "a b", false, "migration 2 is not"},
		"repaired":                     {failed, "a c2 d", false, ""},
		"another one edited":           {failed, "a2 c", false, "migration 1 is not"},
		"repaired to differ":           {failed, "a b", false, "leaves another schema"},
		"repaired badly":               {failed, "a !c", false, "cannot be applied to an empty database"},
		"repaired with no schema":      {Ledger{}.With(1, list("a !b")).WithFailure(list("a !b"), 2), "a c", false, ""},
		"back to before a repair":      {repaired, "a c", true, ""},
		"a repair edited":              {repaired.WithFailure(list("a c"), 2), "a c3", false, "since release 3"},
		"a repair repaired":            {repaired.WithFailure(list("a c2"), 2), "a c3", false, ""},
		"back to before a force":       {forced, "a c", false, "since release 3"},
		"after a force":                {forced, "a x d", false, ""},
		"an old holder beside a force": {forced.With(2, list("a c")), "a c", false, "since release 3"},
		"forced back":                  {forced.Admit(4, list("a c")), "a x", false, "since release 4"},
		"failures out of range":        {applied.WithFailure(list("a c d"), 3).WithFailure(list("a"), 2).WithFailure(list("a"), 0), "a c2", false, "is not"},
	} {
		objection, settled := c.ledger.Objection(list(c.list))
		if !settled || (objection == "") != (c.objection == "") || !strings.Contains(objection, c.objection) || c.ledger.Covers(list(c.list)) != c.covered {
			t.Errorf("%s: got %q, settled %v, covered %v", name, objection, settled, c.ledger.Covers(list(c.list)))
		}
		if !c.ledger.Admit(9, list(c.list)).Covers(list(c.list)) {
			t.Errorf("%s: the list is not covered once it is added", name)
		}
	}
	if !reflect.DeepEqual(applied, Ledger{}.With(1, list("a")).With(2, list("a c"))) {
		t.Error("a method changed its receiver")
	}
}

func TestOnlyARepairWaitsForItsSchema(t *testing.T) {
	untried := func(words string) List { return List{Scripts: list(words).Scripts} }
	ledger := Ledger{}.With(1, untried("a b")).With(1, list("a b")).WithFailure(list("a b"), 2)
	for words, want := range map[string]bool{"a b c": true, "x b": true, "a b2": false} {
		if _, settled := ledger.Objection(untried(words)); settled != want {
			t.Errorf("%s: settled is %v", words, settled)
		}
	}
}
