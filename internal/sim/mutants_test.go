package sim

import (
	"cmp"
	"flag"
	"os/exec"
	"path"
	"regexp"
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

var search = flag.Bool("search", false, "with -mutants, take no shortcut, so as to check that the seeds find each mutant out")

// removal has the fields of a mutant.Removal.
type removal struct{ safeguard, with, without string }

var mutants = []removal{
	{"the trim mark", "{ s.Trim, s.Tails = mark, next.Tails }", "{ s.Tails = next.Tails }"},
	{"trimming only what no lease needs", "tails[h] = h.unpacked()", "_ = h.tail"},
	{"naming tail objects in the record", "{ s.Trim, s.Tails = mark, next.Tails }", "{ s.Trim = mark }"},
	{"saving a tail object before the record names it", "err = saveTail(ctx, w.store, w.node, old.To, added)", "go saveTail(ctx, w.store, w.node, old.To, added)"},
	{"deleting tail objects after the record drops them", "err := w.saveAges(ctx)", "_ = w.store.Delete(ctx, tailKeys(w.node, Tails{old.From, next.From}))\n\terr := w.saveAges(ctx)"},
	{"a fresh tail object has all that is kept", "c.From, c.bytes, added = c.To, 0, kept", "c.From, c.bytes = c.To, 0"},
	{"a commit in one tail object only", "kept[i].Slot >= trimmed }):]", "kept[i].Slot >= trimmed })/2:]"},
	{"a tail object ends at the trim mark", "range below(tails[h], mark)", "range tails[h]"},
	{"slot numbers in tail objects", "codec.AppendInt(b, c.Slot)", "codec.AppendInt(b, c.Slot+1000)"},
	{"deleting a dead node's tail objects", "keep, math.MaxUint64)", "keep, 0*math.MaxUint64)"},
	{"sweeping a live log", "c.journal.Sweep(c.ctx)", "nil"},
	{"sparing a replaced pack that a sibling names", "of == l.Value.Range {", "true {"},
	{"merging every fresh pack", "min(from, l.FirstFresh())", "max(from, len(l.Packs)-1)"},
	{"naming a volume in the swap that merges its packs", "next.History = revision.History", "_ = next"},
	{"noting what history has lost", "r.Lost.Max(c[0].Newest),", "r.Lost,"},
	{"a step for each release", "next.Stamp != first.Stamp", "next.At != first.At"},
	{"a past that is saved", "return d, shown.Wait(ctx)", "_ = shown\n\treturn d, nil"},
	{"a past with the inherited tail", "inherited = h.legacy.commits", "_ = h.legacy"},
	{"sparing history that a swap may yet name", " || a.Revision > revision", ""},
	{"sparing a split range's history", "for _, user := range users {", "for _, user := range users[:1] {"},
	{"sweeping history", "s.sweep(due, true)", "s.sweep(due, false)"},
	{"erasing history from before a split", "r.Valid(); r = r.Parent()", "r == l.Value.Range; r = r.Parent()"},
	{"parts that are only created", "bucket.Condition{IfAbsent: true}", "bucket.Condition{}"},
	{"waiting for a sibling's packs", "err == nil && shared", "false && shared"},
	{"a flush that rewrites tail objects", "needed.Exactly = true;", "needed.Exactly = false;"},
	{"expiry without writes", "retention.Expired(l.History)", "false"},
	{"merging old packs without writes", "ever && r.Now.Unix() >= at {", "false && ever && at > 0 {"},
	{"keeping the slots of a flood", "needed.From = min(needed.From, commit.Slot)", "_ = commit"},
	{"saying that slots are pipelined", "s.Pipelined = true", "s.Pipelined = false"},
	{"fencing stops trimming", "return engine.ErrFenced\n\t}\n\tw.state = state", "err = nil\n\t}\n\tw.state = state"},
	{"the seal", "err = createSlot(ctx, s, SlotKey(node, from), []byte(seal))", "err = nil"},
	{"the kept seal", "return slot == listedSlot{end, true}", "return false"},
	{"the first-seal rule", "if !slot.isSeal {", "if true {"},
	{"a stalled fencer's recheck", "if reflect.DeepEqual(state.Value, next) {", "if reflect.DeepEqual(next, next) {"},
	{"waiting out the read lease", "seen + withMargin(state.Value.ReadLease())", "0*seen"},
	{"a takeover that follows the read lease", "log.AwaitReadLease(t.ctx)", "nil"},
	{"sealing a record only after the read lease", "!l.lapsed()", "false"},
	{"a quiet time only for a quiet log", " || end > known.Quiet.Next", ""},
	{"the read lease", "if at < w.leaseEnd() {", "if true {"},
	{"no renewal by a retried append", "b.number+1, b.wary", "b.number+1, w.store.Clock.Wary()"},
	{"reading back after a 412", "case bytes.Equal(found.Data, data):", "case bytes.Equal(found.Data, data) || true:"},
	{"answers wait for unsaved commits", "proof{b.journal, t.cell.savedBy,", "proof{b.journal, map[bool]uint64{true: t.cell.savedBy}[change != nil],"},
	{"checkpoints of saved commits only", "below(h.tail, next)", "h.tail"},
	{"the epoch in log entries", "c.Epoch == l.Epoch && ", ""},
	{"the closed range", "h.become(handingOver)", "_ = h.state"},
	{"an heir that waits for the mark", "g.journal.Saved(g.ctx, slot+1)", "g.journal.Saved(g.ctx, 0*slot)"},
	{"a mark that outlasts a trim", "mark = min(mark, h.markFrom)", "_ = h.markFrom"},
	{"a bequeathed tail that outlasts a trim", "tails[h] = h.unpacked(); h.closed", "tails[h] = map[bool][]logged{false: h.unpacked()}[t.leaving[h]]; h.closed"},
	{"a mark that outlasts a retirement", " && len(t.leaving) == 0", ""},
	{"granting a marked range to nobody else", "; marked {", "; marked && false {"},
	{"a fencer that completes a mark", "return t.settler.asFencer(o.Lost, log.Remains, o.Dir)", "return nil"},
	{"the epoch in a mark", " && a.Epoch == l.Epoch", ""},
	{"the floor in a mark", "AppendInt(b, m.Heir.Release)", "AppendInt(b, max(m.Heir.Release-1, 1))"},
	{"keeping a log that is ahead of its lease", " || current.Value.Epoch < epochs[current.Value.Range]", ""},
	{"an heir that waits for its lease to pack, split or hand on", "defer h.endTurn()", "h.endTurn()"},
	{"an heir that settles a mark itself", "s.relieve(lagging, h, l, &ownWork)", "_ = lagging"},
	{"a giver that answers for a lagging lease", "found.Epoch+1 >= at.epoch", "found.Epoch >= at.epoch"},
	{"evidence that is newer than the last move", "n.Answers && f.HeardSinceBarrier(n.Node) && ", "n.Answers && "},
	{"a step ahead of its claim only if the record names it", "if !names(saved, claim) {", "if false {"},
	{"the floor", "to.Release < l.Floor {", "false {"},
	{"compare-and-swap", "IfMatch: old.ETag", `IfMatch: ""`},
	{"one tenure for each grant", "t.served[r] >= epoch", "t.held[r] != nil"},
	{"sparing packs that a swap may yet name", "key >= awaited", `awaited == ""`},
	{"sparing a split range's packs", "l.Revision, users)", "l.Revision, users[:1])"},
	{"keeping a log that a lease needs", " || needed.Load()", ""},
	{"verifying local files", "verify(data) == nil:", "(verify(data) == nil || true):"},
	{"a second witness to an exit", "err == nil && !serving", "err == nil || !serving"},
	{"a read lease that counts suspension", "p.wallSteps + time.Duration(float64(w.now)*p.rate)", "p.wallSteps + time.Duration(float64(max(w.now, p.suspendedUntil)-p.missed)*p.rate)"},
	{"the janitor", "go janitor.run()", "_ = janitor"},
	{"recurring sweeps", "s.schedule(h.sweepable())", "_ = h"},
	{"sweeping split ranges", "r.Valid() && (!routine || int64(r.Depth()) >= s.firstDepth.Load())", "false"},
	{"stopping on a record that is not open", "state.Value.Phase != Open:", "false:"},
	{"the trim mark as the log's least end", "return s.Trim + 1", "return s.Trim"},
	{"the last report as the log's least end", ", LogNext: o.LogNext", ""},
	{"ages that outlast a trim", "b.withAges = true", "_ = b"},
	{"sparing a silent holder", "delete(still, l.Value.Holder.Name)", "_ = l"},
	{"rereading a lease before calling its log damaged", "now.Revision > read.Revision", "now.Revision == 0"},
	{"a number that is durable before it is used", "if err := n.journal.Renumber(release);", "n.release.Store(int64(release))\n\tif err := n.journal.Renumber(release);"},
	{"a number that only rises", "if release <= n.get() {", "if false {"},
	{"the number as a handoff's floor", "last, g.number.under(last.Value)", "last, last.Value"},
	{"a handoff's last look at the number", "stillWanted(), g.checkGrants(holdings, move.To)", "stillWanted()"},
	{"a number that waits for handoffs", "defer done()", "done()"},
	{"the number as a fencer's floor", "max(l.Floor, r.state.Value.Release)", "l.Floor"},
	{"a number that outlasts a trim", "s.Tails = mark, next.Tails }", "s.Tails, s.Release = mark, next.Tails, 0 }"},
	{"a number that outlasts a seal", `s.Addr = Sealed, l.end, ""`, `s.Addr, s.Release = Sealed, l.end, "", 0`},
	{"granting only under a number that the taker has", "release != 0 && release > r.number.get()", "false"},
	{"renumbering only for the same program", " && was.Digest == to.Digest", ""},
	{"renumbering only for the same settings", " && was.Config.same(to.Config)", ""},
	{"renumbering only to a release that has passed", " || !to.SkipsStops()", ""},
	{"reading a dead node's number", "LookedUp(n, found.Value.Release)", "LookedUp(n, 0*found.Value.Release)"},
	{"waiting for a dead node's number", " || v.NumberInDoubt(n.Node)", ""},
	{"reading the number again after a refusal", "n.lookup = unread", "_ = n"},
	{"not judging a rollback by the nodes that stay", "o.side(n)", "n.Release"},
}

// scripted names the test for each safeguard that the reckless seeds do not cover. They have no controller, never damage the store, and ask for no speed.
var scripted = map[string]string{
	"sealing a record only after the read lease":            "TestASecondFencerWaitsForTheReadLeaseToo",
	"erasing history from before a split":                   "TestAnErasedCellIsInNoObjectAndOnNoDisk",
	"parts that are only created":                           "TestAPartThatLandsLateDoesNotUndoAnErasure",
	"waiting for a sibling's packs":                         "TestAnErasedCellIsInNoObjectAndOnNoDisk",
	"a flush that rewrites tail objects":                    "TestAnErasedCellIsInNoObjectAndOnNoDisk",
	"expiry without writes":                                 "TestWhatWasDeletedExpiresInARangeThatNobodyWritesTo",
	"merging old packs without writes":                      "TestWhatWasDeletedExpiresInARangeThatNobodyWritesTo",
	"stopping on a record that is not open":                 "TestANodeStopsOnceItsRecordIsNotOpenEvenWithoutItsSeal",
	"the trim mark as the log's least end":                  "TestALostEndIsNoticedWithoutAnyReport",
	"the last report as the log's least end":                "TestALogThatHasLostItsEndIsDamaged",
	"ages that outlast a trim":                              "TestACellThatIsOnlyReadKeepsItsAgeThroughACrash",
	"sparing a silent holder":                               "TestASilentNodeThatHoldsALeaseIsLeftToTheController",
	"rereading a lease before calling its log damaged":      "TestALeaseThatChangesDuringItsFenceIsNoDamage",
	"a handoff's last look at the number":                   "TestANumberIsNotUsedUntilItsSwapIsKnownToHaveLanded",
	"the epoch in a mark":                                   "TestAnOldMarkDoesNotTakeARangeThatHasComeBack",
	"evidence that is newer than the last move":             "TestSeeds/Controlled",
	"a step ahead of its claim only if the record names it": "TestSeeds/Controlled",
	"an heir that settles a mark itself":                    "TestAMarkOutlivesEitherSide",
	"a giver that answers for a lagging lease":              "TestSeeds/Controlled",
	"renumbering only for the same program":                 "TestSeeds/Controlled",
	"renumbering only for the same settings":                "TestSeeds/Careless",
	"renumbering only to a release that has passed":         "TestSeeds/Careless",
	"reading a dead node's number":                          "TestSeeds/Controlled",
	"waiting for a dead node's number":                      "TestADeadNodeGetsOneReplacementOnTheNumberInItsRecord",
	"reading the number again after a refusal":              "TestTranscripts",
	"not judging a rollback by the nodes that stay":         "TestARollbackIsNotJudgedByWhatFailsAfterTheRenumbering",
}

// Without -mutants, this checks only that each edit still applies and compiles.
func TestEachSafeguardIsMissed(t *testing.T) {
	for _, m := range mutant.Share(mutants, func(m removal) string { return m.safeguard }) {
		t.Run(m.safeguard, func(t *testing.T) {
			t.Parallel()
			edits := mutant.Edits(t, mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without})
			if !mutant.Wanted() {
				mutant.Compile(t, edits...)
				return
			}
			overlay := mutant.Overlay(t, edits...)
			if shortcut, ok := shortcuts[m.safeguard]; ok && !*search {
				dir, test := path.Split(shortcut)
				mutant.ExpectFailure(t, overlay, cmp.Or(dir, "."), test)
				return
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", overlay, "-vet=off", "-timeout=0", "-failfast", "-run="+cmp.Or(scripted[m.safeguard], "Seeds"), ".", "-seeds=2000").CombinedOutput()
			failure := `seed \d+: .{1,150}`
			if test, ok := scripted[m.safeguard]; ok {
				failure = "--- FAIL: " + test
			}
			found := regexp.MustCompile(failure).Find(output)
			if found == nil {
				t.Fatalf("no seed found it out:\n%s", output)
			}
			t.Logf("%s", found)
		})
	}
}
