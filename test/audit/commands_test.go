package audit

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	_ "github.com/ncruces/go-sqlite3/driver"
)

// command is one run of the command line. Exit is -1 if the audit ended it.
type command struct {
	span
	Args           []string
	Exit           int
	Stdout, Stderr string
}

func (c command) String() string {
	return fmt.Sprintf("%q %+v, exit %d %q", c.Args, c.span, c.Exit, c.Stderr)
}

// foundEmpty says that the command failed because its cell has none of the app's data.
func (c command) foundEmpty() bool {
	return c.Exit == 2 && (strings.Contains(c.Stderr, "the cell is empty") || strings.Contains(c.Stderr, "no such table: log"))
}

// unknown says that the command failed, and admitted that it may take effect.
func (c command) unknown() bool {
	return c.Exit == 1 && (strings.Contains(c.Stderr, "may or may not") || strings.Contains(c.Stderr, "may still take effect") || strings.Contains(c.Stderr, "--key"))
}

// visit is a `sluice cell` command about one cell.
type visit struct {
	command
	Verb string
	// View is what an export, a query or an inspection showed, or what an import brought. Flaw is why there is none.
	View *View
	Flaw string
	// Remnants are what an export's bytes had beside its live rows.
	Remnants []string
	// Adds is the ID of the entry that an exec adds to the log.
	Adds string
}

// listing is a `sluice cell list` of the whole fleet.
type listing struct {
	command
	Names []string
}

// imported begins the ID of the entry that the audit adds to each file that it imports. The hash of the file's blob ends it.
const imported = "imported-"

// run runs and records a command.
func (a *auditor) run(ctx context.Context, args ...string) command {
	return a.runWith(ctx, "", args...)
}

func (a *auditor) runWith(ctx context.Context, input string, args ...string) command {
	var stdout, stderr strings.Builder
	process, began := a.Rig.Command(ctx, args...), a.now()
	process.Stdin, process.Stdout, process.Stderr = strings.NewReader(input), &stdout, &stderr
	_ = process.Run() // The exit code tells.
	c := command{span{began, a.now()}, args, process.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Commands = append(a.Commands, c)
	return c
}

// visit runs a command to its own end, so that what it says of a failure is on record.
func (a *auditor) visit(at *cell, verb string, args ...string) *visit {
	v := &visit{command: a.run(a.Context(), append([]string{"cell", verb, at.Fleet, at.Name, "--json"}, args...)...), Verb: verb}
	if v.foundEmpty() {
		v.View = &View{}
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	at.Visits = append(at.Visits, v)
	return v
}

// read fills in the view of a command that succeeded.
func (v *visit) read(into func(*View) error) bool {
	if v.Exit != 0 {
		return false
	}
	view := &View{}
	if err := into(view); err != nil {
		v.Flaw = err.Error()
		return false
	}
	v.View = view
	return true
}

// viewQuery leaves out the log of a cell that is never replaced, which is long, and known from its last entry.
func viewQuery(at *cell) string {
	if at.Churned {
		return `SELECT json_set((` + StateQuery + `), '$.Log', json((` + LogQuery + `)))`
	}
	return StateQuery
}

func (a *auditor) query(at *cell) {
	v := a.visit(at, "query", viewQuery(at))
	v.read(v.row)
}

func (v *visit) row(view *View) error {
	var result struct{ Rows [1][1]string }
	err := json.Unmarshal([]byte(v.Stdout), &result)
	return errors.Join(err, json.Unmarshal([]byte(result.Rows[0][0]), view))
}

// inspect learns only the length of the log.
func (a *auditor) inspect(at *cell) {
	v := a.visit(at, "inspect")
	v.read(func(view *View) error {
		var result struct {
			Tables []struct {
				Name string
				Rows int
			}
		}
		err := json.Unmarshal([]byte(v.Stdout), &result)
		for _, table := range result.Tables {
			if table.Name == "log" {
				view.N = table.Rows
			}
		}
		return err
	})
}

// export returns the file, if it has any of the app's data.
func (a *auditor) export(at *cell) (file []byte) {
	path := filepath.Join(a.scratch, a.id())
	defer os.Remove(path)
	v := a.visit(at, "export", path)
	v.read(func(view *View) (err error) {
		if err = readFile(path, at, view); view.N > 0 && err == nil {
			file, err = os.ReadFile(path)
			v.Remnants = remnants(file, view.Blobs)
		}
		view.hashBlobs()
		return err
	})
	return file
}

// executed begins the ID of an entry that `cell exec` adds. No socket hears of it.
const executed = "exec-"

// exec adds an entry to a cell's log. If it has a key, it does so twice.
func (a *auditor) exec(at *cell, keyed bool) {
	id := executed + a.id()
	args := []string{fmt.Sprintf(`INSERT INTO log SELECT n, %[1]d,
		json_object('N', n, 'ID', '%[2]s', 'Nonce', %[1]d, 'At', %[3]d, 'Schema', (SELECT count(*) FROM applied))
		FROM (SELECT coalesce(max(n), 0) + 1 AS n FROM log)`, rand.Int64(), id, time.Now().UnixMilli())}
	if keyed {
		args = append(args, "--key", id)
		a.visit(at, "exec", args...).Adds = id
	}
	a.visit(at, "exec", args...).Adds = id
}

// readFile opens an exported file with a SQLite of the audit's own.
func readFile(path string, at *cell, view *View) error {
	db, err := sql.Open("sqlite3", path)
	if err != nil {
		return err
	}
	defer db.Close()
	var verdict string
	var migrations int
	if err := db.QueryRow(`SELECT * FROM pragma_integrity_check, pragma_user_version`).Scan(&verdict, &migrations); err != nil || verdict != "ok" {
		return errors.Join(err, errors.New(verdict))
	}
	if migrations == 0 {
		return nil
	}
	var text []byte
	if err := db.QueryRow(viewQuery(at)).Scan(&text); err != nil {
		return err
	}
	if err := json.Unmarshal(text, view); err != nil || len(view.Applied) != migrations {
		return errors.Join(err, fmt.Errorf("user_version is %d in %s", migrations, text))
	}
	view.Blobs, err = ReadBlobs(db.Query)
	return err
}

// restore imports an export, which it first makes unlike any other file.
func (a *auditor) restore(at *cell, r *rand.Rand, file []byte, flags ...string) {
	path, blob, view := filepath.Join(a.scratch, a.id()), randomBlob(r), &View{}
	defer os.Remove(path)
	id := fmt.Sprintf("%s%s-%x", imported, a.id(), hash(blob))
	if err := errors.Join(os.WriteFile(path, file, 0o600), mark(path, id, blob), readFile(path, at, view)); err != nil {
		a.t.Errorf("cannot prepare an import: %v", err)
		return
	}
	view.hashBlobs()
	a.visit(at, "import", append(flags, path)...).View = view
}

func mark(path, id string, blob []byte) error {
	db, err := sql.Open("sqlite3", path)
	if err != nil {
		return err
	}
	_, logErr := db.Exec(`INSERT INTO log(nonce, entry) VALUES (0, json_object('ID', ?))`, id)
	_, blobErr := db.Exec(`REPLACE INTO blobs VALUES (0, ?)`, blob)
	return errors.Join(logErr, blobErr, db.Close())
}

// list reports whether it succeeded.
func (a *auditor) list() bool {
	l := listing{command: a.run(a.Context(), "cell", "list", fleet, "--limit", "0", "--json")}
	var listed []struct{ Name string }
	if err := json.Unmarshal([]byte(l.Stdout), &listed); err != nil && l.Exit == 0 {
		a.t.Errorf("%v: %v", l, err)
	}
	for _, c := range listed {
		l.Names = append(l.Names, c.Name)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Listings = append(a.Listings, l)
	return l.Exit == 0
}

// reports are the commands that come nearest to a secret.
var reports = [][]string{
	{"logs", fleet}, {"events", fleet}, {"status", fleet}, {"rollout", "history", fleet}, {"rollout", "status", fleet},
	{"env", "list", fleet}, {"secret", "list", fleet}, {"preview", "list", fleet}, {"fleet", "list"}, {"ps"},
}

// watch is an operator who changes nothing.
func (a *auditor) watch(ctx context.Context, r *rand.Rand, busy []*cell) {
	for turn := r.IntN(5); sleep(ctx, upTo(r, 6**think)); turn++ {
		switch at := pick(r, busy...); turn % 5 {
		case 0:
			a.query(at)
		case 1:
			a.export(at)
		case 2:
			a.inspect(at)
		case 3:
			a.list()
		case 4:
			a.run(ctx, append([]string{fmt.Sprint("--json=", r.IntN(2) == 0)}, pick(r, reports...)...)...)
		}
	}
}

func (a *auditor) addChurned() *cell {
	return a.add(&cell{Fleet: fleet, Name: "churned-" + a.id(), Churned: true})
}

// arm returns a write that sets a timer and shows the log, which may be sent again if it is keyed.
func (a *auditor) arm(at *cell, r *rand.Rand, keyed bool) (send func(gateway int)) {
	k, body := a.begin(at, Op{Kind: Arm, A: r.IntN(2000), ShowLog: true}, keyed)
	return func(gateway int) { a.send(at, k, body, gateway, guise{}) }
}

// tour takes a cell through each command once, and returns an export.
func (a *auditor) tour() []byte {
	at, r := a.addChurned(), rand.New(rand.NewPCG(*seed, 0))
	write := a.arm(at, r, true)
	write(0)
	file := a.export(at)
	if file == nil {
		a.t.Fatalf("cannot export: %v %s", at.Visits[0], at.Visits[0].Flaw)
	}
	a.restore(at, r, file, "--replace=true")
	a.query(at)
	write(1)
	a.arm(at, r, true)(1)
	a.list()
	a.visit(at, "delete", "--yes")
	for range 8 {
		a.beRejected(at, r)
	}
	a.list()
	write(0)
	a.arm(at, r, true)(0)
	for _, report := range reports {
		a.run(a.Context(), report...)
	}
	return file
}

// churn replaces and deletes one cell after another while clients write to it. It comes back to some, and leaves the
// rest alone until they are read back.
func (a *auditor) churn(ctx context.Context, r *rand.Rand, file []byte) {
	var earlier []*cell
	for ctx.Err() == nil {
		if len(earlier) == 0 || r.IntN(2) == 0 {
			earlier = append(earlier, a.addChurned())
		}
		at := pick(r, earlier...)
		writing, stop := context.WithTimeout(ctx, upTo(r, 2*time.Second))
		var writers sync.WaitGroup
		for gateway := range a.gateways {
			r := rand.New(rand.NewPCG(r.Uint64(), 0))
			writers.Go(func() {
				for repeat := a.arm(at, r, true); sleep(writing, upTo(r, 2**think)); {
					pick(r, repeat, a.arm(at, r, false))(gateway)
					a.beRejected(at, r)
				}
			})
		}
		// The operator goes on while a write is held up, so that its retry meets another life of the cell.
		unanswered, answered := context.WithCancel(context.Background())
		go func() {
			writers.Wait()
			answered()
		}()
		for more := true; more; {
			more = sleep(unanswered, upTo(r, 6**think))
			switch r.IntN(6) {
			case 0, 1:
				a.visit(at, "delete", "--yes")
			case 2, 3:
				a.restore(at, r, file, fmt.Sprint("--replace=", r.IntN(4) > 0))
			case 4:
				a.query(at)
			case 5:
				if newer := a.export(at); newer != nil {
					file = newer
				}
			}
		}
		stop()
	}
}
