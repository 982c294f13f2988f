package repair_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/letters"
	"sluice.dev/sluice/internal/testkit"
)

// pair is a sender and a recipient, each in a range of its own.
type pair struct {
	*World
	from, to string
	// ranges has the recipient's, and then the sender's.
	ranges [2]keyspace.Range
}

func newPair(w *World) pair {
	halves := keyspace.Root.Halves()
	Check(w.Split(w.T.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
	return pair{w, inHalf(halves[1], 1)[0], inHalf(halves[0], 1)[0], halves}
}

// harm is done to a pack.
type harm func(w *World, p lease.Pack)

func losePack(w *World, p lease.Pack) { lose(w)(p.Key()) }

func corruptBlocks(cell string) harm {
	return func(w *World, p lease.Pack) {
		data := bytes.Clone(Must(w.Store.Get(w.T.Context(), p.Key())).Data)
		entry, _ := Must(pack.DecodeIndex(p, data[p.Size-p.IndexSize:])).Find(cell)
		for _, b := range entry.Blocks {
			data[b.Offset]++
		}
		Must(w.Store.Put(w.T.Context(), p.Key(), data, bucket.Condition{}))
	}
}

// damageBoth leaves the recipient as it was at the last restart, and the sender as it is now.
func (p pair) damageBoth(toRecipient, toSender harm) {
	ctx := p.T.Context()
	restartHalves(p.World, 0)
	p.Expect(p.Script(p.from, `INSERT INTO log (text) VALUES ('lost')`), "200")
	Check(p.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: p.Kernel.Name}, Moves: []control.Move{{Ranges: p.ranges[:]}}}))
	for i, do := range []harm{toRecipient, toSender} {
		packs := Must(lease.Read(ctx, p.FleetStore(), p.ranges[i])).Value.Packs
		do(p.World, packs[len(packs)-1])
	}
	p.Start(p.Release())
	Check(p.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: p.Kernel.Name}, Ranges: p.ranges[:]}))
	time.Sleep(time.Second)
	wantDamaged(p.World, p.from)
	wantDamaged(p.World, p.to)
}

// queueAgain returns the terms for each range.
func (p pair) queueAgain() (terms [2]damage.Terms) {
	ctx := p.T.Context()
	var setbacks letters.Setbacks
	for i, span := range p.ranges {
		held := Must(p.Repairs.HoldMail(ctx, span))
		terms[i], setbacks = damage.Terms{Objects: Must(p.Loss(ctx, span)).Objects, Hold: held.Token}, append(setbacks, held.Setback)
	}
	for i, span := range p.ranges {
		Must(p.Settler.Again(ctx, letters.AgainOrder{Range: span, Setbacks: setbacks}))
		terms[i].Setbacks = setbacks
	}
	p.Announce(cellops.Notice{Requeues: 1})
	return terms
}

func TestASenderThatIsDamagedTooDeliversItsLettersAgain(t *testing.T) {
	for name, c := range map[string]struct {
		whole bool
		order [2]int
	}{
		"blocks, the recipient first": {false, [2]int{0, 1}}, "blocks, the sender first": {false, [2]int{1, 0}},
		"packs, the recipient first": {true, [2]int{0, 1}}, "packs, the sender first": {true, [2]int{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				p := newPair(w)
				send(w, p.from, p.to, 1)
				restartHalves(w, 0)
				send(w, p.from, p.to, 2)
				time.Sleep(Archived)
				w.Expect(w.Mailing(p.from, p.to+" 3"), "200") // It is still in the sender's file, and the last is only in its history.
				time.Sleep(time.Second)
				if c.whole {
					p.damageBoth(losePack, losePack)
				} else {
					p.damageBoth(corruptBlocks(p.to), corruptBlocks(p.from))
				}
				terms := p.queueAgain()
				for _, i := range c.order {
					Check(repairWith(w, p.ranges[i], terms[i]))
					time.Sleep(time.Minute)
				}
				send(w, p.from, p.to, 4)
				w.ExpectLog(Archived, p.to, p.from+":1 "+p.from+":2 "+p.from+":3 "+p.from+":4")
			})
		})
	}
}

// The repair takes a while, and the sender is open from the moment that it is overwritten.
func TestASenderThatIsDamagedTooSendsNoLaterLetterFirst(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		p := newPair(w)
		send(w, p.from, p.to, 1)
		restartHalves(w, 0)
		send(w, p.from, p.to, 2)
		var slow atomic.Bool
		w.Wrap = func(e engine.Engine) engine.Engine {
			return beforeSteps{e, func() {
				if slow.Swap(false) {
					send(w, p.from, p.to, 3)
				}
			}}
		}
		p.damageBoth(corruptBlocks(p.to), corruptBlocks(p.from))
		terms := p.queueAgain()
		Check(repairWith(w, p.ranges[0], terms[0]))
		slow.Store(true)
		Check(repairWith(w, p.ranges[1], terms[1]))
		w.ExpectLog(time.Minute, p.to, p.from+":1 "+p.from+":2 "+p.from+":3")
	})
}

// beforeSteps calls a function each time that a cell's history is listed.
type beforeSteps struct {
	engine.Engine
	call func()
}

func (e beforeSteps) Steps(ctx context.Context, cell string, since cellops.Point) (cellops.Steps, error) {
	e.call()
	return e.Engine.Steps(ctx, cell, since)
}

func TestADamagedSenderRepeatsNoLetterFromBeforeItsRecipientsDeletion(t *testing.T) {
	for name, whole := range map[string]bool{"blocks": false, "packs": true} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				p := newPair(w)
				send(w, p.from, p.to, 1)
				Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: p.to, Key: "k"}))
				time.Sleep(Forgotten)
				send(w, p.from, p.to, 2)
				restartHalves(w, 0)
				send(w, p.from, p.to, 3)
				if whole {
					p.damageBoth(losePack, losePack)
				} else {
					p.damageBoth(corruptBlocks(p.to), corruptBlocks(p.from))
				}
				for i, terms := range p.queueAgain() {
					Check(repairWith(w, p.ranges[i], terms))
				}
				w.ExpectLog(time.Minute, p.to, p.from+":2 "+p.from+":3")
			})
		})
	}
}

// damagedPair has lost a letter's arrival, and its sender is damaged too.
func damagedPair(w *World) pair {
	p := newPair(w)
	send(w, p.from, p.to, 1)
	restartHalves(w, 0)
	send(w, p.from, p.to, 2)
	p.damageBoth(corruptBlocks(p.to), corruptBlocks(p.from))
	return p
}

// saved saves a repair's setbacks, as the leader does.
func saved(w *World, terms damage.Terms) damage.Terms {
	Check(damage.SaveSetbacks(w.T.Context(), w.FleetStore(), terms.Setbacks, time.Now()))
	return terms
}

func TestARepairThatIsRunAgainHasADamagedSenderDeliverItsLetters(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		p := damagedPair(w)
		Check(repairWith(w, p.ranges[0], saved(w, p.queueAgain()[0])))
		restartHalves(w, 0)
		wantDamaged(w, p.from)
		again := queueAgain(w, p.ranges[1])
		again.Setbacks = letters.Setbacks{{Range: p.ranges[1], Others: letters.Never}}
		Check(repairWith(w, p.ranges[1], saved(w, again)))
		w.ExpectLog(time.Minute, p.to, p.from+":1 "+p.from+":2")
		if left := Must(damage.WithSavedSetbacks(t.Context(), w.FleetStore(), p.ranges[1], nil, time.Now())); len(left) > 0 {
			t.Errorf("the finished repair has left %+v", left)
		}
	})
}

// interruptSendersRepair calls interrupt once the sender has been overwritten, and before it has queued its letter. It counts the letters that arrive.
func interruptSendersRepair(t *testing.T, interrupt func(w *World, endCommand func()), then func(*testing.T, string)) {
	var count string
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		ctx, endCommand := context.WithCancel(t.Context())
		defer endCommand()
		var armed atomic.Bool
		w.Wrap = func(e engine.Engine) engine.Engine {
			return beforeSteps{e, func() {
				if armed.Swap(false) {
					interrupt(w, endCommand)
				}
			}}
		}
		p := damagedPair(w)
		terms := p.queueAgain()
		Check(repairWith(w, p.ranges[0], terms[0]))
		armed.Store(true)
		_, _ = w.Repairs.Repair(ctx, p.ranges[1], terms[1], parcels(nil)) // The letters show its outcome.
		time.Sleep(time.Minute)
		if loss := Must(w.Loss(t.Context(), p.ranges[1])); len(loss.Objects) > 0 {
			again := queueAgain(w, p.ranges[1])
			again.Setbacks = terms[1].Setbacks
			Check(repairWith(w, p.ranges[1], again))
		}
		time.Sleep(time.Minute)
		count = string(w.Expect(w.Script(p.to, `SELECT count(*) FROM log`), "200").Body)
	})
	then(t, count)
}

func TestASendersRepairOutlastsItsCommand(t *testing.T) {
	interruptSendersRepair(t, func(_ *World, endCommand func()) { endCommand() }, func(t *testing.T, count string) {
		if count != "2." {
			t.Errorf("the number of letters that the cell has had is %s", count)
		}
	})
}

// The second repair finds the sender whole, and does not know that it owes a letter.
func TestK1_10ARangeMovesJustAfterADamagedSenderIsOverwritten(t *testing.T) {
	interruptSendersRepair(t, func(w *World, _ func()) { restartHalves(w, 0) }, func(t *testing.T, count string) {
		testkit.KnownIssue(t, count != "2.", "the number of letters that the cell has had is %s", count)
	})
}
