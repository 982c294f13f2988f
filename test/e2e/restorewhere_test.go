package e2e

import (
	"strings"
	"testing"
)

func TestARestoreTakesOnlyTheCellsThatItsStatementFinds(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "harmed", "sound", "spared")
	n.deploy("v2")
	n.write("bad", "harmed")
	n.write("fine", "sound")
	n.Run("rollback", fleet, "--wait")
	where := func(condition string, more ...string) []string {
		return append([]string{"--before-release", "2", "--where", "SELECT 1 FROM notes WHERE " + condition}, more...)
	}
	n.mustSay(n.restore("--before-release", "2", "--dry-run"), "good ones too, also those made under release 2", "access", "--where")
	n.mustSay(n.restore(where("text = 'bad'", "--list")...), "takes 1 cell", "1 cell in which --where returns no row", "\nharmed")
	n.mustSay(n.restore(where("text = 'other'", "--key", "job")...), "Nothing was changed")
	if idle := n.restore(where("text = 'other'", "--json")...); strings.Contains(idle, `"id"`) {
		t.Errorf("no restore was made, yet its result has an id: %s", idle)
	}
	wantRefusal(t, n.Cluster, "no such column", append([]string{"fleet", "restore", fleet, "--yes"}, where("txt = 'bad'")...)...)
	wantRefusal(t, n.Cluster, "must not write", "fleet", "restore", fleet, "--yes", "--before-release", "2", "--where", "DELETE FROM notes RETURNING 1")
	n.expect("good bad", "harmed")

	n.restore(where("text = 'bad'", "--key", "job")...)
	n.expect("good", "harmed")
	n.write("bad", "sound")
	n.mustSay(n.restore(where("text = 'bad'", "--key", "job")...), "nothing was changed")
	n.mustSay(n.restore(where("text = 'bad'")...), "nothing was changed")
	n.expect("good fine bad", "sound")
	n.restore("--undo", "1")
	n.expect("good bad", "harmed")
}

func TestAStatementNeedsItsColumnsOnlyInCellsThatTheRestoreWouldTake(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "first", "second", "later")
	n.deploy("v2")
	n.write("bad", "first", "second", "later")
	for _, cell := range []string{"first", "second"} {
		n.Run("cell", "exec", fleet, cell, "ALTER TABLE notes ADD COLUMN added DEFAULT 7")
	}
	n.Run("rollback", fleet, "--wait")
	n.Run("cell", "restore", fleet, "first", "--before-release", "2")
	where := []string{"--before-release", "2", "--where", "SELECT 1 FROM notes WHERE added = 7"}
	wantRefusal(t, n.Cluster, `in the cell "later"`, append([]string{"fleet", "restore", fleet, "--yes"}, where...)...)

	n.Run("cell", "restore", fleet, "later", "--before-release", "2")
	n.mustSay(n.restore(append(where, "--key", "job")...), "restored 1 cell")
	n.expect("good", "first", "second", "later")
	n.mustSay(n.restore(where...), "nothing was changed")

	n.restore("--undo", "2") // The cell that lacks the column could be taken again.
	n.mustSay(n.restore(append(where, "--key", "job")...), "nothing was changed")
	n.expect("good bad", "later")
}
