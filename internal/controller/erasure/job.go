package erasure

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/purge"
)

// Job is what one leader knows of one fleet's purges. It is for one goroutine at a time.
type Job struct {
	// now rises with each call, so that of two events one is always the later.
	now time.Duration
	// stirred says that the store may have intents that purges lacks, or that the fleet's record may be wrong about having any.
	stirred bool
	// purges is in the order in which they were found.
	purges []*progress
	byID   map[purge.ID]*progress
	tasks  map[task]*attempts
	// clean has, for each node, the time before which all erasures have left nothing on it.
	clean map[string]time.Duration
	// logs has those of the nodes that cannot be recovered, as they were last read.
	logs map[string]nodelog.Contents
	// logHosts has the host on which each of those nodes was last listed.
	logHosts map[string]string
	// saved is how long each purge had waited when that was last stored.
	saved map[purge.ID]time.Duration
	// strayed is when logs of unknown nodes were last found.
	strayed time.Duration
	// holding counts each node's orders to erase or sweep.
	holding map[string]int
	// retry is the wait after a failure.
	retry backoff.Policy
}

// task is what the orders have in common that follow each other, and never run together.
type task struct {
	kind   Kind
	target string
}

// progress is how far one purge has come.
type progress struct {
	purge.Intent
	// found is when this leader first saw the intent.
	found time.Duration
	// holder is for its orders to erase and to sweep.
	holder attempts
	// erased is when its holder erased something last. While the name lingers, the holder is asked again at askAgain.
	erased, askAgain time.Duration
	lingers          bool
	// quiet is when the last node that has flushed could no longer upload the cell.
	quiet time.Duration
	// flushed is when a node last did a flush that the purge waited for.
	flushed time.Duration
	// flushedEarlier has the nodes whose first flush an earlier leader has seen.
	flushedEarlier map[string]bool
	// swept is when the last sweep began.
	swept time.Duration
	// lanes has those that still have slots from before lanesFound, each with the number after the last of them.
	lanes      map[string]uint64
	lanesFound time.Duration
}

// landed is when every upload with the cell has landed, if it ever does.
func (p *progress) landed() time.Duration { return p.quiet + timing.LateWrite }

// flushAfter is the time after which every node must have begun a flush, for the round that the purge is in.
func (p *progress) flushAfter(now time.Duration) time.Duration {
	if now >= p.landed() {
		return p.landed()
	}
	return p.erased
}

// cleanUpAfter is the time after which strays must have been deleted, and hosts scrubbed.
func (p *progress) cleanUpAfter(now time.Duration) time.Duration {
	return max(p.flushed, p.flushAfter(now))
}

// NewJob returns a job that knows nothing.
func NewJob() *Job {
	return &Job{
		byID: map[purge.ID]*progress{}, tasks: map[task]*attempts{}, clean: map[string]time.Duration{},
		logs: map[string]nodelog.Contents{}, logHosts: map[string]string{}, holding: map[string]int{},
	}
}

// Stir has the job look for intents.
func (j *Job) Stir() { j.stirred = true }

func (j *Job) advance(now time.Duration) { j.now = max(now, j.now+1) }

func (j *Job) attempts(kind Kind, target string) *attempts {
	key := task{kind, target}
	if j.tasks[key] == nil {
		j.tasks[key] = new(attempts)
	}
	return j.tasks[key]
}

// End notes how an order went. Every order must be passed to it once.
func (j *Job) End(o Order, outcome Outcome, now time.Duration) {
	j.advance(now)
	if o.Kind == Erase || o.Kind == Sweep {
		j.endAtHolder(o, outcome)
		return
	}
	j.attempts(o.Kind, o.Target).end(o.began, j.now, pauseAfter(o.Kind), j.retry, outcome.Err)
	switch {
	case o.Kind == DeleteStrays:
		j.noteStrays(outcome.Strays)
	case o.Kind == Scan:
		j.add(outcome)
	case outcome.Err != nil:
	case o.Kind == FindLanes, o.Kind == WatchLanes:
		j.noteLanes(o, outcome.Spans)
	case o.Kind == ReadLog:
		j.logs[o.Target] = outcome.Log
	case o.Kind == Save:
		j.saved = o.Waited.For
	case o.Kind == Finish:
		j.remove(o.Intents)
	}
}

// pauseAfter keeps a stream of purges from having all nodes and hosts at work all the time.
func pauseAfter(kind Kind) time.Duration {
	switch kind {
	case Flush, ReadLog, Save, Scrub, DeleteStrays:
		return timing.PurgePace
	case TidyLanes:
		return timing.TidyPace
	}
	return timing.PurgeRound
}

func (j *Job) add(scan Outcome) {
	if scan.Err != nil {
		j.stirred = true
		return
	}
	j.stirred = j.stirred || scan.More && len(scan.Found) > 0
	nodes := map[string]bool{}
	for _, name := range scan.Waited.Nodes {
		nodes[name] = true
	}
	for _, in := range scan.Found {
		if j.byID[in.ID] == nil {
			j.byID[in.ID] = &progress{Intent: in, found: j.now}
			j.byID[in.ID].resume(scan.Waited, nodes)
			j.purges = append(j.purges, j.byID[in.ID])
		}
	}
}

func (j *Job) remove(done []purge.Intent) {
	for _, in := range done {
		delete(j.byID, in.ID)
	}
	j.purges = slices.DeleteFunc(j.purges, func(p *progress) bool { return j.byID[p.ID] == nil })
	j.stirred = true
}

func (j *Job) endAtHolder(o Order, outcome Outcome) {
	j.holding[o.Target]--
	if j.holding[o.Target] == 0 {
		delete(j.holding, o.Target)
	}
	for i, in := range o.Intents {
		p := j.byID[in.ID]
		if p == nil {
			continue
		}
		p.holder.end(o.began, j.now, 0, j.retry, outcome.Err)
		switch {
		case outcome.Err != nil:
		case o.Kind == Sweep:
			p.swept = o.began
		default:
			p.lingers = outcome.Erasures[i].Lingers
			p.askAgain = j.now + timing.PurgeRound + time.Duration(len(j.purges))*timing.PerPurge
			if p.erased == 0 || !p.lingers {
				p.erased, p.quiet = j.now, j.now
			}
		}
	}
}

// noteStrays takes a node whose log was open for one that has only now flushed.
func (j *Job) noteStrays(found Strays) {
	if found != NoStrays {
		j.strayed = j.now
	}
	for _, p := range j.purges {
		if found == OpenStrays && p.erased != 0 {
			p.quiet, p.flushed = j.now, j.now
		}
	}
}

func (j *Job) noteLanes(o Order, spans map[string]nodelog.Span) {
	for _, p := range j.purges {
		if o.Kind == FindLanes && p.erased != 0 && p.lanesFound < p.landed() && p.landed() <= o.began {
			p.lanes, p.lanesFound = map[string]uint64{}, o.began
			for id, span := range spans {
				p.lanes[id] = span.End
			}
		} else if o.Kind == WatchLanes && p.lanesFound < o.began {
			maps.DeleteFunc(p.lanes, func(id string, end uint64) bool {
				span, stored := spans[id]
				return slices.Contains(o.Lanes, id) && (!stored || span.First >= end)
			})
		}
	}
}

// observe notes which nodes have flushed, or have been removed with their files, since the last decision.
func (j *Job) observe(w World) {
	j.retry = timing.Retry
	if w.Preview {
		j.retry = timing.PreviewPurgeRetry
	}
	arrivals := map[string]time.Duration{}
	for _, h := range w.Hosts {
		arrivals[h.Name] = h.Arrived
	}
	clean := make(map[string]time.Duration, len(w.Nodes))
	for _, n := range w.Nodes {
		j.noteHost(n)
		clean[n.Name] = max(j.clean[n.Name], j.attempts(Flush, n.Name).succeeded, j.attempts(ReadLog, n.Name).succeeded)
		// A node has nothing that was erased before it began. But one that came with its host, or has none, may be older than it seems.
		if arrived, hosted := arrivals[n.Host]; hosted && n.Born > arrived+timing.HostWait {
			clean[n.Name] = max(clean[n.Name], n.Born)
		}
	}
	for name, before := range j.clean {
		if after, known := clean[name]; !known {
			j.noteClean(name, before, j.now)
		} else if after > before {
			j.noteClean(name, before, after)
		}
	}
	for name := range j.logs {
		if _, known := clean[name]; !known {
			j.noteRemoved(name)
		}
	}
	j.clean = clean
	maps.DeleteFunc(j.tasks, func(t task, a *attempts) bool {
		_, isNode := clean[t.target]
		_, isHost := arrivals[t.target]
		return t.target != "" && !isNode && !isHost && !a.running
	})
}

// noteClean is for a node that was clean up to one time, and now is up to a later one.
func (j *Job) noteClean(node string, before, after time.Duration) {
	passed := func(t time.Duration) bool { return before < t && t <= after }
	for _, p := range j.purges {
		// Safeguard: waiting again for a node that the last leader did not know.
		if !p.flushedEarlier[node] && passed(p.erased) {
			p.quiet, p.flushed = j.now, j.now
		} else if passed(p.erased) || p.erased != 0 && passed(p.landed()) {
			p.flushed = j.now
		}
	}
}
