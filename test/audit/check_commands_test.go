package audit

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkCommands judges what concerns no one cell.
func checkCommands(r *record, found findings) {
	c := &checker{cell: &cell{Fleet: fleet}, record: r, found: found}
	for _, run := range r.Commands {
		for _, form := range []string{secret, base64.RawStdEncoding.EncodeToString([]byte(secret))} {
			c.require(!strings.Contains(run.Stdout+run.Stderr, form), discreet, "%v printed the secret", run)
		}
	}
	c.require(r.Witnessed[SawTask] == 0, contained, "%d tasks of rehearsals started", r.Witnessed[SawTask])
	c.require(len(r.Stored) == 0, unmade, "rejected requests left their cells' names in %q", r.Stored)
	checkBystanders(c)
	known := map[string]bool{}
	for _, name := range []string{stalledCell, bulkCell} {
		known[name] = true
	}
	for _, at := range r.Cells {
		known[at.Name] = known[at.Name] || at.Fleet == fleet
	}
	for _, l := range r.Listings {
		c.checkExit(l.command)
		for i, name := range l.Names {
			c.require(known[name] && (i == 0 || l.Names[i-1] < name), listed, "%v has %q at place %d", l, name, i)
		}
	}
}

func (c command) foundData() bool { return c.Exit == 1 && strings.Contains(c.Stderr, "is not empty") }

func (c *checker) checkExit(run command) {
	answered := run.Exit == 0 || run.foundEmpty() || run.foundData()
	brokenMigration := run.Exit == 2 && run.Args[1] == "import" && strings.Contains(run.Stderr, "no such table: missing")
	c.require(answered || run.Exit == 1 || brokenMigration, labelled, "%v did not end, or blamed its input", run)
	c.require(answered || run.End >= c.record.FaultsBegan, unnoticed, "%v failed before any fault", run)
}

// checkVisit judges a look into a cell that is never replaced. checkOrder finds one that is stale.
func (c *checker) checkVisit(v *visit) {
	switch {
	case v.Verb == "exec":
		c.checkExec(v)
	case v.View == nil:
	case v.Verb == "inspect":
		c.require(v.View.N < len(c.states), saved, "%v counted %d entries", v, v.View.N)
	default:
		c.checkState(v, v.View, v.Verb == "export", true)
	}
}

func (c *checker) checkExec(v *visit) {
	e, took := c.logged[v.Adds]
	c.require(took || v.Exit != 0, durable, "%v succeeded, and is not in the log", v)
	possible := slices.ContainsFunc(c.Visits, func(o *visit) bool { return o.Adds == v.Adds && (o.Exit == 0 || o.unknown()) })
	c.require(!took || possible, truthful, "%v reported a plain failure, and the log has %+v", v, e)
}

func (c *checker) checkListed() {
	since := time.Duration(math.MaxInt64)
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if t.View != nil && t.View.N > 0 && c.Fleet == fleet {
				since = min(since, t.End)
			}
		}
	}
	for _, l := range c.record.Listings {
		c.require(l.Exit != 0 || l.Start < since || slices.Contains(l.Names, c.Name), listed, "%v missed it", l)
	}
}

// content is the IDs in a churned cell's log, each followed by a space. It leaves out timers, for which no client waits.
type content string

func contentOf(v *View) (c content) {
	for _, e := range v.Log {
		if !strings.HasPrefix(e.ID, Fired) {
			c += content(e.ID + " ")
		}
	}
	return c
}

// life is the state of a churned cell. Its answers outlast its content.
type life struct {
	content content
	// answers has a line for each keyed call that has run, with its ID and the content that it left.
	answers string
}

func answerLine(id string, after content) string { return "\n" + id + ":" + string(after) + "." }

func (l life) hasRun(k *call) bool { return strings.Contains(l.answers, "\n"+k.ID+":") }

func (l life) after(k *call) life {
	if l.content += content(k.ID + " "); k.Keyed {
		l.answers += answerLine(k.ID, l.content)
	}
	return l
}

// lifeStep is an operation on a churned cell. It says whether its answer fits the state before it.
type lifeStep func(before life) (fits bool, after life)

// change is a lifeStep that concerns only the content.
type change func(before content) (fits bool, after content)

var contentModel = porcupine.Model{
	Init: func() any { return life{} },
	Step: func(before, input, _ any) (bool, any) { return input.(lifeStep)(before.(life)) },
}

// history is what was done to a churned cell.
type history []porcupine.Operation

func (h *history) addStep(during span, f lifeStep) {
	*h = append(*h, porcupine.Operation{Input: f, Call: int64(during.Start), Return: int64(during.End)})
}

func (h *history) add(during span, f change) {
	h.addStep(during, func(l life) (fits bool, _ life) {
		fits, l.content = f(l.content)
		return fits, l
	})
}

func (h *history) saw(during span, seen content) {
	h.add(during, func(c content) (bool, content) { return c == seen, c })
}

func (h history) possible() bool {
	return porcupine.CheckOperationsTimeout(contentModel, h, time.Minute) == porcupine.Ok
}

// forever is the span of an operation that may take effect at any later time, or never.
func (s span) forever() span { return span{s.Start, math.MaxInt64} }

// shown returns every view of a churned cell.
func (c *checker) shown() []*View {
	views := []*View{&c.Final}
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if k.ShowLog {
				views = append(views, t.View)
			}
		}
	}
	for _, v := range c.Visits {
		if v.Verb != "import" {
			views = append(views, v.View)
		}
	}
	return slices.DeleteFunc(views, func(v *View) bool { return v == nil })
}

// history leaves out each write and import of unknown outcome that nobody saw, which would only lengthen the search.
// It takes a failed command at its word, unless it is to doubt them.
func (c *checker) history(doubt bool) (h history) {
	seen := map[string]bool{}
	for _, v := range c.shown() {
		for _, e := range v.Log {
			seen[e.ID] = true
		}
	}
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			switch {
			case k.Kind != Arm:
			case t.View != nil:
				after := contentOf(t.View)
				h.addStep(t.span, func(l life) (bool, life) {
					if t.Replay != "" {
						return strings.Contains(l.answers, answerLine(k.ID, after)), l
					}
					next := l.after(k)
					return !l.hasRun(k) && next.content == after, next
				})
			case t.unknown() && seen[k.ID]:
				h.addStep(t.forever(), func(l life) (bool, life) {
					if l.hasRun(k) {
						return true, l
					}
					return true, l.after(k)
				})
			}
		}
	}
	for _, v := range c.Visits {
		unknown := v.unknown() || doubt && v.Exit != 0
		switch {
		case v.Verb == "import":
			file, replace := contentOf(v.View), slices.Contains(v.Args, "--replace=true")
			if v.Exit == 0 {
				h.add(v.span, func(c content) (bool, content) { return replace || c == "", file })
			} else if unknown && seen[v.View.Log[len(v.View.Log)-1].ID] {
				h.add(v.forever(), func(content) (bool, content) { return true, file })
			}
		case v.Verb == "delete" && v.Exit == 0:
			h.add(v.span, func(content) (bool, content) { return true, "" })
		case v.Verb == "delete" && unknown:
			h.add(v.forever(), func(content) (bool, content) { return true, "" })
		case v.View != nil:
			h.saw(v.span, contentOf(v.View))
		}
	}
	h.saw(span{c.FirstDump, c.FirstDump}, contentOf(&c.Final))
	return h
}

// addListings makes each listing a look at whether the cell is empty. Once a request or an import has failed, the cell
// may hold what nobody saw, such as the answer to a key, and may be listed for that.
func (c *checker) addListings(h *history) {
	murky := c.FirstDump
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if t.Status != http.StatusOK && !k.rejected(t) {
				murky = min(murky, t.Start)
			}
		}
	}
	for _, v := range c.Visits {
		if v.Verb == "import" && v.unknown() {
			murky = min(murky, v.Start)
		}
	}
	for _, l := range c.record.Listings {
		if has := slices.Contains(l.Names, c.Name); l.Exit == 0 && (!has || l.End < murky) {
			h.add(l.span, func(c content) (bool, content) { return has == (c != ""), c })
		}
	}
}

// checkChurned has no one log to go by, so it looks for an order of all that was done to the cell.
func (c *checker) checkChurned() {
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			c.checkLabels(k, t)
		}
	}
	for _, v := range c.shown() {
		c.checkLog(v)
	}
	c.require(len(c.checkLog(&c.Final)) == 0, finished, "a timer never fired: %+v", c.Final.Log)
	switch h := c.history(false); {
	case h.possible():
		c.addListings(&h)
		c.require(h.possible(), listed, "a listing missed it, or had it while it was empty")
	case c.history(true).possible():
		c.require(false, truthful, "an import or a delete took effect, and reported a plain failure")
	default:
		c.require(false, replaced, "no order of its %d operations explains the answers", len(h))
	}
}

// checkLog demands that a view has no timer or blob from an earlier life of its cell. It returns the timers that are set.
func (c *checker) checkLog(v *View) (armed map[string]bool) {
	armed, blobs := map[string]bool{}, map[int][]byte{}
	for _, e := range v.Log {
		if timer, fired := strings.CutPrefix(e.ID, Fired); fired {
			c.require(armed[timer], replaced, "%+v was not set in %+v", e, v.Log)
			delete(armed, timer)
		} else if strings.HasPrefix(e.ID, imported) {
			var sum []byte
			_, _ = fmt.Sscanf(e.ID, imported+"%d-%x", new(int), &sum)
			blobs[0] = sum
		} else {
			armed[e.ID] = true
		}
	}
	c.require(v.Blobs == nil || maps.EqualFunc(v.Blobs, blobs, bytes.Equal), replaced, "%+v has not the blob of its import", v)
	return armed
}
