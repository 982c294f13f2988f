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

// A second repair knows nothing of what the first has cost.
func TestK1_10ARepairIsInterruptedBeforeADamagedSender(t *testing.T) {
	var log string
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		p := newPair(w)
		send(w, p.from, p.to, 1)
		restartHalves(w, 0)
		send(w, p.from, p.to, 2)
		p.damageBoth(corruptBlocks(p.to), corruptBlocks(p.from))
		Check(repairWith(w, p.ranges[0], p.queueAgain()[0]))
		Check(repairWith(w, p.ranges[1], queueAgain(w, p.ranges[1])))
		time.Sleep(time.Minute)
		log = string(w.Expect(w.Script(p.to, `SELECT count(*) FROM log`), "200").Body)
	})
	testkit.KnownIssue(t, log != "2.", "the number of letters that the cell has had is %s", log)
}
