//go:build linux

package faults

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// bulkOutput is the JSON of `fleet query`, `fleet mail` and `fleet import`.
type bulkOutput struct {
	Rows       [][]string
	Cells, Had int
	Complete   bool
	Failures   []struct{ Cell, Cause string }
}

// bulkCommand is one that runs. It stands still while nobody reads what it prints.
type bulkCommand struct {
	*exec.Cmd
	out    *bufio.Reader
	errors bytes.Buffer
}

func startBulk(t *testing.T, l *testcluster.Lab, verb string, args ...string) *bulkCommand {
	c := &bulkCommand{Cmd: l.Rig.Command(t.Context(), append([]string{"fleet", verb, notes, "--json"}, args...)...)}
	c.out, c.Stderr = bufio.NewReader(testkit.Must(c.StdoutPipe())), &c.errors
	l.Must(c.Start())
	return c
}

func (c *bulkCommand) end(t *testing.T, code int) (result bulkOutput) {
	t.Helper()
	printed, _ := io.ReadAll(c.out)
	if err := c.Wait(); c.ProcessState.ExitCode() != code {
		t.Fatalf("%v: %v, want the exit code %d:\n%s", c.Args, err, code, &c.errors)
	}
	if err := json.Unmarshal(printed, &result); code != 2 && (err != nil || result.Complete != (code == 0)) {
		t.Fatalf("%v printed %.1000s: %v", c.Args, printed, err)
	}
	return result
}

// rowsOfKind returns a function that counts them in all cells.
func rowsOfKind(t *testing.T, l *testcluster.Lab, kind string) func() (int, error) {
	return func() (int, error) {
		return len(startBulk(t, l, "query", `SELECT text FROM log WHERE kind = '`+kind+`'`).end(t, 0).Rows), nil
	}
}

// awaitKind returns once some tenant has a row of a kind.
func awaitKind(t *testing.T, l *testcluster.Lab, kind string) {
	t.Helper()
	_, err := rig.Poll(l.Context(), rowsOfKind(t, l, kind), func(count int) bool { return count > 0 })
	l.Must(err)
}

// loseNodeAndLeader kills a node that has cells, and crashes the leader, which comes back.
func loseNodeAndLeader(t *testing.T, l *testcluster.Lab) {
	t.Helper()
	serves := func(n fleet.NodeStatus) bool { return n.State == fleet.NodeServing }
	nodes := awaitStatus(t, l, func(s fleet.Status) bool { return slices.ContainsFunc(s.NodeList, serves) }).NodeList
	for _, node := range running(l) {
		if node.Name == nodes[slices.IndexFunc(nodes, serves)].Name {
			l.Must(node.Kill(l.Context()))
		}
	}
	leader, _ := l.Leader()
	leader.Crash()
	leader.Start()
}

func countRanges(l *testcluster.Lab) (count int, _ error) {
	layout, err := admin.GetLayout.Call(l.Context(), l.Admin, admin.Ref{Fleet: notes})
	for _, ranges := range layout.Holders {
		count += len(ranges)
	}
	return count, err
}

// growUntilSplit returns once more nodes have had ranges split.
func growUntilSplit(l *testcluster.Lab, nodes int) {
	before, err := countRanges(l)
	l.Must(err)
	l.Apply(settings(nodes, noWatch))
	_, err = rig.Poll(l.Context(), func() (int, error) { return countRanges(l) }, func(now int) bool { return now > before })
	l.Must(err)
}

// Each command loses a node and the leader. The letter's command is killed too, and ranges are split and moved under it and under the query.
func TestCommandsForAllCellsReachEachOnceThroughFaults(t *testing.T) {
	tenants := sized(1200, 20_000)
	l := startLab(t, testcluster.LabOptions{})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, build(t, tenantsApp, "-X main.mends=yes"), "--wait")
	files := tenantFiles(t, tenants)
	stopOthers := writeToTenants(l.GatewayAddrs()[0], 20, unevenly(50, bystander))
	defer stopOthers()

	logf(t, "importing")
	importing := startBulk(t, l, "import", files)
	awaitKind(t, l, "file")
	loseNodeAndLeader(t, l)
	if got := importing.end(t, 0); got.Cells+got.Had != tenants {
		t.Errorf("the import came to %+v", got)
	}
	stopWrites := writeToTenants(l.GatewayAddrs()[0], 50, unevenly(tenants, tenant))
	defer stopWrites()

	logf(t, "mailing and querying")
	mailing := startBulk(t, l, "mail", "5ms", "--prefix", "t-", "--key", "k")
	awaitKind(t, l, "mail")
	l.Must(mailing.Process.Kill())
	_ = mailing.Wait() // It was killed.
	mailing = startBulk(t, l, "mail", "5ms", "--prefix", "t-", "--key", "k")
	querying := startBulk(t, l, "query", `SELECT text, hex(zeroblob(1000)) FROM log WHERE kind = 'file'`)
	_, err := querying.out.Peek(1)
	l.Must(err)
	growUntilSplit(l, 6)
	logf(t, "ranges have been split")
	loseNodeAndLeader(t, l)
	wantEachTenantOnce(t, tenants, querying.end(t, 0).Rows, func(row []string) bool { return row[1] == row[0] })
	logf(t, "the query has ended")
	if got := mailing.end(t, 0); got.Cells+got.Had != tenants || got.Had == 0 {
		t.Errorf("the letter came to %+v", got)
	}
	if got := startBulk(t, l, "import", files, "--replace").end(t, 0); got.Had != tenants {
		t.Errorf("the import's repeat came to %+v", got)
	}

	logf(t, "reading back from the store")
	writes := append(stopWrites(), stopOthers()...)
	wipeHosts(l)
	rows := startBulk(t, l, "query", `SELECT kind, text FROM log`).end(t, 0).Rows
	wantEachTenantOnce(t, tenants, rows, func(row []string) bool { return row[1] == "mail" })
	wantEachTenantOnce(t, tenants, rows, func(row []string) bool { return row[1] == "import" })
	wantEachSavedWriteOnce(t, writes, rows)
}

// Each tenant gets a bad letter, and those with an even number go back to before it, while all are written to.
func TestANarrowedRestoreRunsOnRestoreFirstThroughFaults(t *testing.T) {
	tenants := sized(300, 20_000)
	l := startLab(t, testcluster.LabOptions{})
	l.Apply(settings(3, noWatch))
	l.Run("deploy", notes, build(t, tenantsApp, "-X main.mends=yes"), "--wait")
	startBulk(t, l, "import", tenantFiles(t, tenants)).end(t, 0)
	startBulk(t, l, "mail", "good").end(t, 0)
	then := nextSecond().Format(time.RFC3339)
	startBulk(t, l, "mail", "bad").end(t, 0)
	stopWrites := writeToTenants(l.GatewayAddrs()[0], 100, unevenly(tenants, tenant))
	defer stopWrites()

	l.Apply(settings(3, noWatch+", bytesPerSecond: 400KB")) // The restore then lasts until the faults.
	restore := fleetRestore("--at", then, "--key", "k", "--where", `SELECT 1 FROM log WHERE kind = 'file' AND substr(text, -1) % 2 = 0`)
	l.Run(restore[:len(restore)-1]...)
	loseNodeAndLeader(t, l)
	l.Apply(settings(3, noWatch))
	l.Run(restore...)
	stopWrites()
	// In a cell that nobody uses, OnRestore follows the restore's end.
	_, err := rig.Poll(l.Context(), rowsOfKind(t, l, "restore"), func(count int) bool { return count >= tenants/2 })
	l.Must(err)

	rows := startBulk(t, l, "query", `SELECT group_concat(iif(kind = 'mail', text, kind), ' ' ORDER BY rowid) FROM log`).end(t, 0).Rows
	wantEachTenantOnce(t, tenants, rows, func([]string) bool { return true })
	expected := regexp.MustCompile(`([02468] file import good restore|[13579] file import good bad)( write)*$`)
	for _, row := range rows {
		if !expected.MatchString(strings.Join(row, " ")) {
			t.Fatalf("a cell has %v", row)
		}
	}
	past := startBulk(t, l, "query", `SELECT count(*) || '' FROM log`, "--at", then).end(t, 0).Rows
	wantEachTenantOnce(t, tenants, past, func(row []string) bool { return row[1] == "3" })
}

// wantEachTenantOnce looks only at the rows that match.
func wantEachTenantOnce(t *testing.T, tenants int, rows [][]string, matches func(row []string) bool) {
	t.Helper()
	counts := map[string]int{}
	for _, row := range rows {
		if matches(row) {
			counts[row[0]]++
		}
	}
	for i := range tenants {
		if counts[tenant(i)] != 1 || len(counts) != tenants {
			t.Fatalf("%s has %d such rows, and %d of %d cells have any", tenant(i), counts[tenant(i)], len(counts), tenants)
		}
	}
}

func wantEachSavedWriteOnce(t *testing.T, writes []*tenantWrite, rows [][]string) {
	t.Helper()
	counts := map[[2]string]int{}
	for _, row := range rows {
		counts[[2]string{row[0], row[2]}]++
	}
	for _, w := range writes {
		if count := counts[[2]string{w.cell, w.text}]; count > 1 || w.saved && count == 0 {
			t.Fatalf("the query has %d rows for %+v", count, w)
		}
	}
	if !slices.ContainsFunc(writes, func(w *tenantWrite) bool { return w.saved }) {
		t.Error("no write was saved")
	}
}

func TestCommandsForAllCellsNameThoseThatTheyLeaveOut(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 1})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, build(t, tenantsApp, "-X main.mends=yes"), "--wait")
	files, into := tenantFiles(t, 20), filepath.Join(t.TempDir(), "a?b.db")
	l.Must(os.WriteFile(filepath.Join(files, "empty.db"), nil, 0o600))
	if got := startBulk(t, l, "import", files).end(t, 1); got.Cells != 20 || len(got.Failures) != 1 || got.Failures[0].Cell != "empty" {
		t.Errorf("the import came to %+v", got)
	}
	startBulk(t, l, "import", t.TempDir()).end(t, 2)
	startBulk(t, l, "query", `DELETE FROM log`).end(t, 2)
	startBulk(t, l, "mail", "hello", "--prefix", "").end(t, 2)

	failsInOne := `SELECT json(iif(text = '` + tenant(7) + `', '{', '1')) FROM log WHERE kind = 'file'`
	if got := startBulk(t, l, "query", failsInOne).end(t, 1); len(got.Rows) != 19 || len(got.Failures) != 1 || got.Failures[0].Cell != tenant(7) {
		t.Errorf("the query came to %+v", got)
	}
	startBulk(t, l, "query", failsInOne, "--into", into).end(t, 1)
	if left := testkit.Must(os.ReadDir(filepath.Dir(into))); len(left) != 1 || left[0].Name() != "a?b.db.partial" {
		t.Errorf("an answer that is not whole left %v", left)
	}

	const types = `SELECT text AS cell, -9007199254740993 AS a, 1.0 AS b, x'' AS c, NULL AS d, '' AS "e""" FROM log WHERE kind = 'file'`
	startBulk(t, l, "query", types, "--into", into).end(t, 0)
	startBulk(t, l, "query", types, "--into", into).end(t, 2)
	db := testkit.Must(sqlite3.OpenFlags(into, sqlite3.OPEN_READONLY))
	defer db.Close()
	row, _, err := db.Prepare(`SELECT concat_ws(' ', count(*), quote(a), quote(b), quote(c), quote(d), quote("e""")) FROM result WHERE cell = "cell:1"`)
	l.Must(err)
	defer row.Close()
	if !row.Step() || row.ColumnText(0) != "20 -9007199254740993 1.0 X'' NULL ''" {
		t.Errorf("the file has %s", row.ColumnText(0))
	}
	if trail := l.Run("events", notes); strings.Count(trail, "fleet query") != 5 || strings.Count(trail, "fleet import") != 1 || strings.Contains(trail, "SELECT") {
		t.Errorf("the events are:\n%s", trail)
	}
}
