package audit

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// heirs is the fleet in which a purged cell's name is used again, and which is then restored.
const heirs = "heirs"

// heir is the next user of a purged name, after a restore.
type heir struct {
	Cell, Restore string
	// Old has the letters that were sent to the purged cell. New was sent after the restore, so none of them can follow it.
	Old []string
	New string
	Got []string
}

// achieve repeats an operation, as a new call if the last one failed, until it succeeds or patience has run out.
func (a *auditor) achieve(at *cell, op Op, r *rand.Rand) (id string, answer try) {
	for {
		e := a.errand(at, call{Op: op, Keyed: op.writes()})
		if !e.insist(a.outlasting, r) {
			a.t.Errorf("%s %q does not answer: %v", at.Fleet, at.Name, e.call)
			return e.ID, try{View: &View{}}
		}
		if t := e.Tries[len(e.Tries)-1]; t.Status == http.StatusOK && t.View != nil {
			return e.ID, t
		}
	}
}

// awaitLetter returns all the letters that a cell has had, once they include one.
func (a *auditor) awaitLetter(at *cell, id string, r *rand.Rand) (got []string) {
	for again := true; again; again = !slices.Contains(got, id) && sleep(a.outlasting, 200*time.Millisecond) {
		_, t := a.achieve(at, Op{Kind: Dump}, r)
		got = nil
		for _, e := range t.View.Log {
			if letter, ok := strings.CutPrefix(e.ID, Mailed); ok {
				id, _, _ := strings.Cut(letter, " ")
				got = append(got, id)
			}
		}
	}
	return got
}

// bequeath purges a cell that has had letters, and uses its name again. It then restores the fleet to when the last letter
// was just sent, to before the first, and to when all had arrived.
func (a *auditor) bequeath(ctx context.Context, r *rand.Rand) {
	now := func() string { return "--at=" + time.Now().UTC().Format(time.RFC3339) }
	for ctx.Err() == nil {
		from, to := &cell{Fleet: heirs, Name: "sender-" + a.id()}, &cell{Fleet: heirs, Name: "heir-" + a.id()}
		send := func() string { id, _ := a.achieve(from, Op{Kind: Mail, Target: to.Name}, r); return id }
		a.achieve(from, Op{Kind: Set}, r)
		sleep(ctx, time.Second)
		unsent := now()
		sleep(ctx, time.Second)
		old := []string{send(), send(), send()}
		justSent := now()
		a.awaitLetter(to, old[2], r)
		sleep(ctx, time.Second)
		arrived := now()
		if !a.succeed(nil, "cell", "delete", heirs, to.Name, "--purge", "--yes", "--key", a.id()) {
			return
		}
		a.achieve(to, Op{Kind: Set}, r)
		for _, point := range []string{justSent, unsent, arrived} {
			if !a.succeed(nil, "fleet", "restore", heirs, point, "--yes", "--wait", "--key", a.id()) {
				return
			}
			h := heir{Cell: to.Name, Restore: point, Old: old, New: send()}
			h.Got = a.awaitLetter(to, h.New, r)
			a.Heirs = append(a.Heirs, h)
		}
	}
}

func checkHeirs(r *record, found findings) {
	for _, h := range r.Heirs {
		c := &checker{cell: &cell{Fleet: heirs, Name: h.Cell}, found: found}
		inherited := slices.ContainsFunc(h.Got, func(id string) bool { return slices.Contains(h.Old, id) })
		c.require(!inherited, withheld, "after %s it has had %q, and the purged cell was sent %q", h.Restore, h.Got, h.Old)
		c.require(slices.Contains(h.Got, h.New), finished, "after %s it never got %s", h.Restore, h.New)
	}
}
