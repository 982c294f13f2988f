package migration

import (
	"fmt"
	"strings"
	"testing"
)

const (
	stash    = "CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1);"
	doubling = "CREATE TABLE t (n); CREATE TEMP TRIGGER doubles AFTER INSERT ON t BEGIN UPDATE t SET n = 2 * n; END;"
)

func TestAMigrationThatDependsOnWhetherItRunsWithAnEarlierOneIsRefused(t *testing.T) {
	for _, list := range []string{
		stash + "|" + stash,
		stash + "|SELECT 1|" + stash,
		stash + "|INSERT INTO t SELECT * FROM stash|" + stash,
		stash + `|CREATE TABLE "Stash" (n); INSERT INTO stash VALUES (2)`,
		stash + "|ALTER TABLE t RENAME TO stash",
		stash + "DROP TABLE IF EXISTS main.stash|" + stash,
		"CREATE TABLE temp.a (n); ALTER TABLE a RENAME TO stash|" + stash,
		"CREATE TABLE stash (n);" + stash + "|DELETE FROM stash",
		"CREATE TABLE stash (n);" + stash + "|DROP TABLE IF EXISTS stash",
		doubling + "|INSERT INTO t VALUES (1)",
		doubling + stash + "|INSERT INTO t (stash) VALUES (1)",
	} {
		scripts := strings.Split(list, "|")
		if _, _, err := Read(scripts); !strings.HasPrefix(fmt.Sprint(err), fmt.Sprintf("migration %d: line 1 meets the TEMP ", len(scripts))) {
			t.Errorf("%s: %v", list, err)
		}
		_, marked, err := Read(strings.Split(list+"\r\n-- sluice:shares-temp\r\n", "|"))
		if last := len(scripts) - 1; err != nil || marked.Scripts[last] != OfScript(scripts[last]) {
			t.Errorf("%s is refused with the marker, or counts as edited: %v", list, err)
		}
	}
}

func TestTemporaryObjectsThatMakeNoCellsDifferAreTaken(t *testing.T) {
	for _, list := range []string{
		stash + "|INSERT INTO t (stash) VALUES (1)|ALTER TABLE u ADD stash",
		stash + "DROP TABLE stash|" + stash,
		stash + "|DROP TABLE IF EXISTS stash;" + stash,
		stash + "|SELECT 1|INSERT INTO t SELECT * FROM stash",
		"CREATE TABLE stash (n);" + stash + "|DROP table IF EXISTS temp.stash; DELETE FROM stash",
		doubling + "|CREATE TABLE u (n)",
		doubling + "|DROP trigger IF EXISTS temp.doubles; INSERT INTO t VALUES (1)",
		doubling + stash + "|INSERT INTO t VALUES (1)|CREATE TABLE u AS SELECT * FROM temp.stash",
		"CREATE TABLE temp (temp)|INSERT INTO temp VALUES (1)|CREATE TABLE IF NOT EXISTS temp (temp)",
	} {
		if _, _, err := Read(strings.Split(list, "|")); err != nil {
			t.Errorf("%s: %v", list, err)
		}
	}
}

func TestNeedingATableThatWasMadeAgainDoesNotJoinItsFirstMaker(t *testing.T) {
	if _, _, err := Read([]string{stash, stash, "INSERT INTO t SELECT * FROM stash"}); !strings.HasPrefix(fmt.Sprint(err), "migration 2: ") {
		t.Errorf("got %v", err)
	}
}
