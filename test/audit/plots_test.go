package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

// plot is what the operator of one fleet does, while its crowd trades.
type plot struct {
	name  string
	setup setup
	tell  func(*teller)
}

// halfway keeps two releases side by side for a while, so that many letters are sent by one and received by the other.
const halfway = "stages: [{percent: 50, watch: 1s}]"

// A fleet of four nodes uses lanes.
var plots = []plot{
	{"time", setup{2, "7d", ""}, (*teller).goBackInTime},
	{"narrow", setup{4, "7d", halfway}, func(p *teller) { p.narrow("") }},
	{"migrated", setup{2, "7d", halfway}, func(p *teller) { p.narrow("CREATE TABLE extra(x); ALTER TABLE padding ADD COLUMN y") }},
	{"race", setup{2, "7d", halfway}, (*teller).raceRollback},
	{"urgent", setup{2, "7d", halfway}, (*teller).jumpTheQueue},
	{"cancel", setup{2, "7d", ""}, (*teller).cancelMidway},
	{"split", setup{1, "7d", ""}, func(p *teller) { p.growMidway(1, 3*crowdSize) }},
	{"backup", setup{2, "7d", ""}, (*teller).backUpMidway},
	{"forgetful", setup{2, "0s", ""}, (*teller).backUpWithoutHistory},
	{"rollback", setup{2, "7d", ""}, (*teller).rollBackByTheRules},
	{"purge", setup{2, "7d", ""}, (*teller).purgeMidway},
}

// sureSplit is told only in the round without faults, so that every run has a split during a restore.
// A split waits until the moved cells are warm, and the restore's small budget slows that too. In the plot "split" four fifths
// of the cells move, which can outlast the wait. Here a fifth moves: at most 35 s of the budget, while the restore needs over 150 s.
var sureSplit = plot{"halve", setup{1, "7d", ""}, func(p *teller) {
	// A fleet that began with one node has just enough ranges for four.
	p.apply(p.Fleet, setup{4, "7d", ""})
	ctx, cancel := p.patiently()
	defer cancel()
	_, err := p.a.Rig.Await(ctx, p.Fleet, func(s rig.Status) bool { return s.Ready() && s.Nodes == 4 })
	p.must(err)
	p.growMidway(4, 6*crowdSize)
}}

// exported returns a file to import, which has the log of a cell of its own.
func (p *teller) exported() string {
	path := p.path()
	p.do(Mark, "template")
	p.run("cell", "export", p.Fleet, "template", path, "--force")
	return path
}

// repair has an operator add a line to a cell.
func (p *teller) repair(name string) {
	line, _ := json.Marshal(Line{ID: p.a.id(), Deed: Mark, Label: "operator", At: time.Now().UnixNano()})
	p.run("cell", "exec", p.Fleet, name, fmt.Sprintf(`INSERT INTO lines(line) VALUES ('%s')`, line), "--key", p.a.id())
}

func (p *teller) crowdAnd(names ...string) []string { return slices.Concat(p.crowd, names) }

// goBackInTime restores a time during a rollout, repeats that, undoes it and undoes the undo. Bad input comes first.
func (p *teller) goBackInTime() {
	file := p.exported()
	p.do(Mark, "idle", "imported", "deleted", "repaired")
	at, point := p.point()
	p.do(Mark, "born")
	p.repair("repaired")
	p.replace("import", "imported", file, "--replace")
	p.replace("delete", "deleted", "--yes")
	p.ready()
	for _, flags := range [][]string{
		{"--at=30d"}, {"--at=2999-01-01T00:00:00Z"}, {"--before-release=99"}, {"--undo=99"},
		{point, "--skip-later-writes"}, {point, "--cells-from", p.file(p.crowd[0], "nobody")},
	} {
		p.rule(ruling{Rule: unmoved, Exits: []int{2}}, p.attempt(append([]string{"fleet", "restore", p.Fleet, "--yes", "--wait"}, flags...)...))
	}
	rollOut := func() { p.run("env", "set", p.Fleet, "TURN="+p.a.id(), "--wait") }
	marks := map[string]string{"born": "deletes", "deleted": "stays-deleted", "idle": ""}
	first := p.restore(turn{Aim: toTime, Point: at, Must: p.crowdAnd("born", "imported", "repaired"), Marks: marks}, []string{point}, rollOut)
	p.repeat(point)
	undone := p.undo(first, rollOut)
	p.repeat(first.undo)
	p.undo(undone)
	p.restore(turn{Aim: toTime, Point: at, Must: []string{"deleted"}}, []string{point, "--include-deleted", "--cells-from", p.file("deleted", "idle")})
}

// releaseBad makes release 2, and returns when it was asked for. The whole crowd has then been written by it.
func (p *teller) releaseBad(migration string) time.Duration {
	p.sweep()
	asked := p.a.now()
	p.run("env", "set", p.Fleet, "LABEL="+badLabel, "MIGRATION="+migration, "--wait")
	p.do(Mark, p.crowd...)
	return asked
}

const beforeBad = "--before-release=2"

// narrow has a bad release meet a cell of each kind that the manual names, and undoes it in several restores.
func (p *teller) narrow(migration string) {
	file := p.exported()
	p.do(Mark, "idle", "read", "hurt", "hurt-written", "repaired", "imported", "deleted", "killed",
		"hurt-imported", "imported-hurt", "hurt-deleted", "hurt-quit", "hurt-reborn", "hurt-repaired")
	bad := turn{Aim: beforeRelease, Point: p.releaseBad(migration)}
	p.replace("import", "imported-hurt", file, "--replace")
	p.do(Mark, "born", "hurt", "hurt-written", "hurt-imported", "imported-hurt", "hurt-deleted", "hurt-quit", "hurt-reborn", "hurt-repaired")
	p.do(Look, "read")
	p.send(p.Fleet, "read", Ask{Deed: Stumble})
	p.repair("repaired")
	p.repair("hurt-repaired")
	p.quit("killed")
	for _, name := range []string{"imported", "hurt-imported"} {
		p.replace("import", name, file, "--replace")
	}
	for _, name := range []string{"deleted", "hurt-deleted", "hurt-reborn"} {
		p.replace("delete", name, "--yes")
	}
	p.run("rollback", p.Fleet, "--wait")
	p.quit("hurt-quit")
	p.do(Mark, "idle", "read", "hurt-written", "hurt-reborn", "repaired", "imported", "hurt-imported")
	p.ready()

	take := func(must []string, marks map[string]string, flags ...string) restoredBy {
		t := bad
		t.Must, t.Marks = must, marks
		return p.restore(t, append([]string{beforeBad}, flags...))
	}
	marks := map[string]string{"born": "deletes", "hurt": "", "idle": "", "read": "", "repaired": "", "hurt-imported": "imported",
		"hurt-written": "loses-later-writes", "hurt-deleted": "stays-deleted", "hurt-quit": "stays-deleted", "hurt-reborn": "stays-deleted"}
	if migration != "" {
		marks["read"] = "schema-only"
	}
	take([]string{"born", "hurt", "killed", "imported-hurt"}, marks, "--skip-later-writes")
	p.do(Mark, "hurt", "killed")
	bad.AtRest = p.r.IntN(2) == 0
	half := take(p.crowd[:crowdSize/2], nil, "--cells-from", p.file(append([]string{"# half", "idle", "hurt"}, p.crowd[:crowdSize/2]...)...))
	bad.AtRest = false
	if migration == "" {
		p.undo(p.undo(half))
	}
	take(slices.Concat(p.crowd[crowdSize/2:], []string{"hurt-written", "hurt-repaired"}), map[string]string{"hurt": "already-undone"})
	p.repeat(beforeBad)
	// The manual does not say what becomes of a cell that was deleted and then written again.
	bad.May = []string{"hurt-reborn"}
	if migration == "" {
		p.undo(take([]string{"hurt-deleted", "hurt-quit"}, nil, "--include-deleted"))
	} else {
		take([]string{"read"}, nil, "--include-migrated")
	}
}

// raceRollback has several people restore at once, each as soon as the rollback has been asked for.
func (p *teller) raceRollback() {
	bad := turn{Name: "a race", Aim: beforeRelease, Point: p.releaseBad(""), Must: p.crowd}
	p.ready()
	p.run("rollback", p.Fleet)
	some := p.file(p.crowd[:crowdSize/4]...)
	race := func(flags ...string) func() {
		return func() {
			args := append([]string{"fleet", "restore", p.Fleet, beforeBad, "--yes", "--wait"}, flags...)
			c := p.attempt(args...)
			for ctx := p.a.Context(); c.Exit == 1 && says("under way")(c) && sleep(ctx, 100*time.Millisecond); {
				p.round.count("restores refused for another")
				c = p.attempt(args...)
			}
			p.succeed(c)
		}
	}
	urgent := func() {
		p.run("rollback", p.Fleet, "--wait")
		gather(p.crowd[crowdSize/8:crowdSize/2], func(name string) command {
			sleep(p.a.t.Context(), rand.N(500*time.Millisecond))
			return p.run("cell", "restore", p.Fleet, name, beforeBad)
		})
	}
	p.conclude(p.turn(bad, race(), race(), race("--cells-from", some), urgent, p.round.strike(p.Fleet, p.r)))
}

// padding is how many bytes of each cell of the crowd a slow restore has to read.
const padding = 100_000

// pace is the setting with which that takes some seconds.
func pace(seconds int) string { return fmt.Sprint("bytesPerSecond: ", 2*padding*crowdSize/seconds) }

func (p *teller) pad(names []string) {
	data := noise(p.r, padding)
	gather(names, func(name string) logID { log, _ := p.ask(name, Ask{Deed: Mark, Padding: data}); return log })
}

// slowPoint is point, for a restore that is to take some seconds.
func (p *teller) slowPoint(s setup, seconds int) (time.Duration, string) {
	p.pad(p.crowd)
	at, point := p.point()
	p.pad(p.crowd)
	s.rollout = pace(seconds)
	p.apply(p.Fleet, s)
	return at, point
}

// keepPace has the next restore take some seconds again. Cells grow with the payments that are made while a restore lasts.
func (p *teller) keepPace(s setup, seconds int) {
	size := 0
	for _, cell := range decode[[]struct{ Bytes int }](p, "cell", "list", p.Fleet, "--limit=0") {
		size += cell.Bytes
	}
	s.rollout = fmt.Sprint("bytesPerSecond: ", 2*size/seconds)
	p.apply(p.Fleet, s)
}

// awaitTaken returns once some of a turn's cells have been seen to go back.
func (p *teller) awaitTaken(t turn, cells int) {
	ctx, cancel := p.patiently()
	defer cancel()
	for t.End = p.a.now(); len(p.takenBy(t)) < cells; t.End = p.a.now() {
		if !sleep(ctx, 50*time.Millisecond) {
			p.abandon("only %q went back in %q", p.takenBy(t), t.Name)
		}
	}
}

// jumpTheQueue looks at the list several times, and then restores single cells while a slow restore of the fleet has yet to reach most of them.
func (p *teller) jumpTheQueue() {
	p.pad(p.crowd)
	bad := turn{Name: "restores of cells beside the fleet's", Aim: beforeRelease, Point: p.releaseBad(""), Must: p.crowd}
	p.pad(p.crowd)
	p.run("rollback", p.Fleet, "--wait")
	for range 8 {
		p.Lists = append(p.Lists, *p.list(beforeBad))
	}
	p.apply(p.Fleet, setup{2, "7d", pace(6)})
	p.ready()
	bad.Start = p.a.now()
	p.conclude(p.turn(bad, p.restoring(beforeBad), func() {
		p.awaitTaken(bad, 1)
		for _, name := range p.crowd[:crowdSize/2] {
			p.run("cell", "restore", p.Fleet, name, beforeBad)
		}
	}))
}

// cancelMidway cancels a restore that has taken some cells, and then undoes it or runs it again.
func (p *teller) cancelMidway() {
	usual := setup{2, "7d", ""}
	at, point := p.slowPoint(usual, 12)
	p.ready()
	t := turn{span: span{Start: p.a.now()}, Name: "a cancelled restore", Aim: toTime, Point: at, May: p.crowd}
	enough, strike := 1+p.r.IntN(crowdSize/3), p.round.strike(p.Fleet, p.r)
	cancelled := p.conclude(p.turn(t, func() {
		p.run("fleet", "restore", p.Fleet, point, "--yes")
		p.awaitTaken(t, enough)
		together(strike, func() {
			ended := says("no restore of")
			if c := p.retry("", ended, "fleet", "restore", p.Fleet, "--cancel"); !ended(c) {
				p.succeed(c)
			}
		})
	}))
	p.apply(p.Fleet, usual)
	reached := p.takenBy(p.Turns[cancelled.turn])
	rest := slices.DeleteFunc(slices.Clone(p.crowd), func(name string) bool { return slices.Contains(reached, name) })
	if len(rest) > 0 {
		p.round.count("restores cancelled midway")
	}
	if p.round.number%2 == 0 {
		p.undo(cancelled)
	} else {
		p.restore(turn{Aim: toTime, Point: at, Must: rest, May: reached, Resumes: true}, []string{point})
	}
}

// growMidway gives a fleet of fewer nodes five while it is restored, so that its ranges move and split.
// The restore crawls until they have.
func (p *teller) growMidway(nodes, ballastCells int) {
	const seconds = 45
	// Each node takes its first few cells at once, whatever the budget, so five need more than the crowd.
	var ballast []string
	for i := range ballastCells {
		ballast = append(ballast, fmt.Sprint("ballast-", i))
	}
	p.pad(ballast)
	at, point := p.slowPoint(setup{nodes, "7d", ""}, seconds)
	gather(ballast, func(name string) logID { log, _ := p.ask(name, Ask{Deed: Mark, Padding: []byte{0}}); return log })
	p.ready()
	type event struct {
		Kind string
		Time time.Time
	}
	// The small budget slows the moves too, and splits wait for those. A run needs only one, so a round with faults waits less.
	wait := 90 * time.Second
	if p.round.stormy {
		wait = 30 * time.Second
	}
	var split time.Time
	grow := func() {
		p.apply(p.Fleet, setup{5, "7d", pace(seconds)})
		for until := p.a.now() + wait; split.IsZero() && p.a.now() < until; sleep(p.a.t.Context(), time.Second) {
			events := decode[[]event](p, "events", p.Fleet)
			if i := slices.IndexFunc(events, func(e event) bool { return e.Kind == "split" }); i >= 0 {
				split = events[i].Time
			}
		}
		p.apply(p.Fleet, setup{5, "7d", ""})
	}
	done := p.restore(turn{Aim: toTime, Point: at, Must: p.crowdAnd(ballast...)}, []string{point}, grow)
	if t, at := p.Turns[done.turn], split.Sub(p.Began); t.Start < at && at < t.End {
		p.round.count("splits during a restore")
	}
	p.undo(done)
}

// backingUp returns a job that makes a backup, and the function that then restores it into a new fleet.
func (p *teller) backingUp(place string, after time.Duration) (job func(), drill func() (id string)) {
	var made command
	job = func() {
		sleep(p.a.t.Context(), after)
		made = p.run("backup", "create", p.Fleet, place, "--json")
	}
	return job, func() string {
		var backup struct{ ID string }
		p.must(json.Unmarshal([]byte(made.Stdout), &backup))
		other := p.Fleet + "-" + p.a.id()
		p.serve(other, setup{2, "7d", ""})
		r := replica{span: made.span, Loaded: p.a.now()}
		together(p.round.strike(other, p.r), func() { p.run("backup", "restore", other, place, "--backup", backup.ID) })
		r.Logs = p.rest(func() map[string]logID {
			return gather(p.names(), func(name string) logID { g, _ := p.send(other, name, Ask{Deed: Look}); return g.Log })
		})
		p.Replicas = append(p.Replicas, r)
		p.round.count("backups restored")
		p.run("fleet", "delete", other, "--yes")
		return backup.ID
	}
}

// backUpMidway makes one backup as a restore begins, and one as its undo does.
func (p *teller) backUpMidway() {
	at, point := p.slowPoint(setup{2, "7d", ""}, 2)
	p.ready()
	place := p.path()
	job, drill := p.backingUp(place, upTo(p.r, time.Second))
	done := p.restore(turn{Aim: toTime, Point: at, Must: p.crowd}, []string{point}, job)
	drill()
	p.keepPace(setup{2, "7d", ""}, 2)
	job, drill = p.backingUp(place, 0)
	done = p.undo(done, job)
	drill()
	if *length > shortLength {
		p.undoAmidBackups(p.undoAmidBackups(done))
	}
}

// undoAmidBackups begins three backups at about the time of an undo, so that the undo begins in the middle of some.
func (p *teller) undoAmidBackups(done restoredBy) restoredBy {
	p.keepPace(setup{2, "7d", ""}, 2)
	var jobs []func()
	var drills []func() string
	for range 3 {
		job, drill := p.backingUp(p.path(), upTo(p.r, 600*time.Millisecond))
		jobs, drills = append(jobs, job), append(drills, drill)
	}
	t, undo := turn{Name: "an undo amid backups", Aim: asFound, Undoes: done.turn, Must: p.takenBy(p.Turns[done.turn])}, p.restoring(done.undo)
	p.startPayments()
	p.sweep()
	var index int
	together(append(jobs, func() {
		sleep(p.a.t.Context(), 400*time.Millisecond)
		index = p.turn(t, undo)
	})...)
	done = p.conclude(index)
	for _, drill := range drills {
		drill()
	}
	return done
}

// backUpWithoutHistory also offers the fleet a time, which it cannot have, and its backup with each kind of damage.
func (p *teller) backUpWithoutHistory() {
	_, point := p.point()
	p.ready()
	place := p.path()
	job, drill := p.backingUp(place, 0)
	together(job, p.round.strike(p.Fleet, p.r))
	id := drill()
	refusal := ruling{Rule: unmoved, Exits: []int{1, 2}}
	p.rule(refusal, p.a.run(p.a.Context(), "fleet", "restore", p.Fleet, point, "--yes", "--wait"))
	for _, file := range p.usedFiles(place, id) {
		for _, damage := range damages {
			spoiled := p.path()
			p.must(os.CopyFS(spoiled, os.DirFS(place)))
			p.must(damage(filepath.Join(spoiled, file)))
			p.rule(refusal, p.a.run(p.a.Context(), "backup", "verify", spoiled, "--backup", id))
			p.rule(refusal, p.a.run(p.a.Context(), "backup", "restore", p.Fleet, spoiled, "--backup", id, "--replace"))
		}
	}
}

var damages = []func(path string) error{
	os.Remove,
	func(path string) error { return os.Truncate(path, 20) },
	func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	},
}

// usedFiles returns the file that describes a backup, and one that it names. A cell that was copied twice leaves others that it does not.
func (p *teller) usedFiles(place, id string) []string {
	files := os.DirFS(place)
	manifests, _ := fs.Glob(files, "backups/"+id+"*")
	data, _ := fs.Glob(files, "data/*/*")
	if len(manifests) != 1 {
		p.abandon("the backup %s is in %q", id, manifests)
	}
	manifest, err := fs.ReadFile(files, manifests[0])
	p.must(err)
	used := slices.DeleteFunc(data, func(file string) bool { return !bytes.Contains(manifest, []byte(filepath.Base(file))) })
	return []string{manifests[0], pick(p.r, used...)}
}

// rollBackByTheRules goes through the manual's table of rules for a rollback.
func (p *teller) rollBackByTheRules() {
	setSecret := func(value string, flags ...string) {
		p.succeed(p.retry(value, says(), append([]string{"secret", "set", p.Fleet, "SECRET"}, flags...)...))
	}
	rollBack := func(exit int, label, secret string, flags ...string) {
		r := ruling{Rule: ruled, Exits: []int{exit}, Label: label, Secret: secret}
		p.rule(r, p.attempt(append([]string{"rollback", p.Fleet}, flags...)...))
	}
	p.run("env", "set", p.Fleet, "LABEL=second", "--wait")
	setSecret("old", "--wait")
	setSecret("new", "--wait")
	p.ready()
	rollBack(2, "second", "new", "--wait")
	rollBack(0, "second", "new", "--secrets", "--dry-run")
	rollBack(0, "good", "new", "--to=1", "--wait")
	rollBack(0, "good", "new", "--wait")
	setSecret("newer", "--wait")
	rollBack(0, "good", "new", "--secrets", "--wait")
	rollBack(0, "good", "new", "--secrets", "--wait")

	// Whether the last secret stays depends on whether it has passed its canary by then.
	p.run("env", "set", p.Fleet, "LABEL=third", "--wait")
	p.apply(p.Fleet, setup{2, "7d", "stages: [{percent: 50, manual: true}]"})
	setSecret("staged")
	rollBack(0, "good", "", "--to=1", "--wait")
	p.apply(p.Fleet, setup{2, "7d", ""})
	if p.round.stormy { // A trial that a fault prevents does not hold the rollback.
		return
	}
	p.run("env", "set", p.Fleet, "LABEL=narrow", "MIGRATION=ALTER TABLE lines DROP COLUMN memo", "--wait")
	p.sweep()
	rollBack(1, "narrow", "", "--dry-run")
	rollBack(1, "narrow", "", "--wait")
}

// purgeMidway purges a cell while a restore takes it, and then undoes that restore. The saga has no answers of that cell.
func (p *teller) purgeMidway() {
	name, marker := "leaver-"+p.a.id()+"-name", "<private "+p.a.id()+">"
	write := func() { p.send(p.Fleet, name, Ask{Deed: Mark, Padding: marked(p.r, marker, 50_000)}) }
	write()
	at, point := p.point()
	write()
	e := erasure{purge: purge{Cell: name}}
	for ctx := p.a.Context(); len(e.Before) == 0; e.Before = p.a.searchObjects(marker) {
		p.must(ctx.Err())
	}
	p.ready()
	purge := []string{"cell", "delete", p.Fleet, name, "--purge", "--yes", "--key", p.a.id()}
	delay := upTo(p.r, 300*time.Millisecond)
	done := p.conclude(p.turn(turn{Name: "a restore beside a purge", Aim: toTime, Point: at, Must: p.crowd}, p.restoring(point), func() {
		sleep(p.a.t.Context(), delay)
		p.run(purge...)
	}))
	p.startPayments()
	p.conclude(p.turn(turn{Name: "an undo beside a purge", Aim: asFound, Undoes: done.turn, Must: p.crowd}, p.restoring(done.undo)))
	receipt := decode[struct{ HostsAway []string }](p, append(purge, "--wait")...)
	if e.After = p.a.searchObjects(marker, name); len(receipt.HostsAway) == 0 {
		e.After = append(e.After, p.a.searchFiles(marker, name)...)
	}
	e.Lists = p.restoresAfter(0)
	e.Past = p.attempt("cell", "query", p.Fleet, name, "SELECT count(*) FROM lines", point)
	g, _ := p.send(p.Fleet, name, Ask{Deed: Look})
	e.Log = g.Log
	p.Erasures = append(p.Erasures, e)
}
