package repair_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

var errCut = errors.New("the call was cut off")

// signCutter ends a call as its node is about to settle the sign, after the step's commit.
type signCutter struct {
	bucket.Bucket
	cut atomic.Pointer[context.CancelFunc]
}

func (s *signCutter) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if cut := s.cut.Load(); cut != nil && strings.HasPrefix(key, "fenced/") && !bytes.Contains(data, []byte(`"next"`)) {
		(*cut)()
		return "", errCut
	}
	return s.Bucket.Put(ctx, key, data, when)
}

// site is one of two fleets between which cell a moves.
type site struct {
	MoveEnd
	cutter *signCutter
	backup *backupOfCell
}

type backupOfCell struct {
	cellops.Parcel
	file  []byte
	began time.Time
}

func newSite(w *World, name string) *site {
	s := &site{MoveEnd: MoveEnd{World: w, Name: name, Cell: "a"}, cutter: &signCutter{Bucket: w.Store.Bucket}}
	synctest.Wait() // The node's goroutines use the store.
	w.Store.Bucket = s.cutter
	return s
}

// fence does not settle the sign, as a Look would.
func (s *site) fence() cellmove.Fence {
	file := s.RawFile("a")
	return Must(cellfile.FenceOf(s.T.Context(), s.Kernel.Pool, bytes.NewReader(file), int64(len(file))))
}

// hasCell reports whether the site has the data of the cell that moves, and not only a namesake's.
func (s *site) hasCell() bool { return bytes.Contains(s.RawFile("a"), []byte("the first row")) }

func (s *site) serves() bool { return s.hasCell() && s.fence().Phase == "" }

// signAs060 gives the cell the sign of version 0.6.0, which is only true.
func (s *site) signAs060() {
	key := fmt.Sprintf("fenced/%x", cellops.IDOf("a").Check)
	Must(s.Store.Put(s.T.Context(), key, testkit.Must(record.Encode(1, true)), bucket.Condition{}))
}

func (s *site) backUp() {
	ctx, began := s.T.Context(), time.Now()
	image := Must(s.Kernel.Engine.Images(ctx, keyspace.Root, func(cellops.Info) bool { return true }))
	if len(image) == 0 || image[0].Info.Bytes == 0 {
		return
	}
	b := &backupOfCell{Parcel: cellops.Parcel{Cell: "a"}, began: began}
	if fence := s.fence(); !celldb.IsRemnant(image[0].Info.Bytes) {
		raw := s.RawFile("a")
		spool := celldb.NewSpool(raw)
		b.Commit, b.Stamped, b.Bytes = image[0].Info.Commit, image[0].Stamped, Must(cellfile.Shed(ctx, s.Kernel.Pool, spool, int64(len(raw))))
		b.file = Must(io.ReadAll(io.NewSectionReader(spool, 0, b.Bytes)))
	} else if fence.Phase == cellmove.Gone {
		b.Fence = string(Must(json.Marshal(fence)))
	} else {
		return
	}
	s.backup = b
}

func (b *backupOfCell) stream() io.Reader {
	var stream bytes.Buffer
	out := cellops.NewParcelWriter(&stream)
	if b != nil {
		Check(out.Parcel(b.Parcel))
		if b.Bytes > 0 {
			Check(out.Chunk(cellops.Chunk{Sum: sha256.Sum256(b.file), Packed: cellops.Pack(b.file)}))
		}
	}
	Check(out.End())
	return &stream
}

// damageAndRepair costs the cell all that its newest packs have, and reports whether it has got the backup's state.
func (s *site) damageAndRepair(packs int, losesIndex bool, from *backupOfCell) (fromBackup bool) {
	ctx := s.T.Context()
	restart(s.World, func(string) {
		all := Must(lease.Read(ctx, s.FleetStore(), keyspace.Root)).Value.Packs
		if !losesIndex {
			corruptCell(s.World, "a")(all[len(all)-1].Key())
			return
		}
		for _, p := range all[max(len(all)-packs, 0):] {
			lose(s.World)(p.Key())
		}
	})
	if txn, err := s.Begin(ctx, "a"); err == nil {
		_, _ = io.ReadAll(io.NewSectionReader(txn, 0, txn.Info().Bytes)) // The node meets the damage.
	}
	terms := damage.Terms{Objects: Must(s.Loss(ctx, keyspace.Root)).Objects}
	if from != nil {
		terms.AsOf = from.began.Unix()
	}
	done := Must(s.Repairs.Repair(ctx, keyspace.Root, terms, from.stream()))
	return len(done.Cells) > 0 && done.Cells[0].FromBackup
}

// moveUntil runs a move whose command dies at a call: before it, or with unsettled between its commit and its answer.
func moveUntil(from, to *site, last string, unsettled bool) error {
	dead, ends := false, [2]MoveEnd{from.MoveEnd, to.MoveEnd}
	for i, s := range []*site{from, to} {
		ends[i].Around = func(name string, call func(context.Context) error) error {
			ctx, cancel := context.WithCancel(s.T.Context())
			defer cancel()
			switch {
			case dead, name == last && !unsettled:
				dead = true
				return errCut
			case name == last:
				dead = true
				s.cutter.cut.Store(&cancel)
				defer s.cutter.cut.Store(nil)
			}
			had := from.hasCell()
			err := call(ctx)
			if name == "clear" && had && !from.hasCell() && !to.hasCell() {
				s.T.Error("the only copy has been cleared")
			}
			return err
		}
	}
	if last == "thaw" {
		return cellmove.CallOff(from.T.Context(), ends[0])
	}
	return ends[0].MoveTo(ends[1]).Run(from.T.Context())
}

func inSites(t *testing.T, test func(t *testing.T, east, west *site)) {
	InWorld(t, Scripted(`CREATE TABLE t (x)`), func(t *testing.T, w *World) {
		east, west := newSite(w, "east"), newSite(w.Elsewhere(), "west")
		east.Expect(east.Script("a", `INSERT INTO t VALUES ('the first row')`), "200")
		west.Expect(west.Script("b", `INSERT INTO t VALUES (0)`), "200") // A range without a commit has no pack to lose.
		Check(west.Operator.Delete(t.Context(), cellops.Deletion{Cell: "b"}))
		test(t, east, west)
	})
}

func TestOnlyAMovesOwnStepChangesWhereACellLives(t *testing.T) {
	testkit.Slow(t)
	for seed := range 60 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSites(t, func(t *testing.T, east, west *site) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for range 25 {
					here, there := east, west
					if random.IntN(2) == 0 {
						here, there = west, east
					}
					did := drawAndRun(random, here, there)
					if t.Log(here.Name, did, "|", east.fence(), east.hasCell(), "|", west.fence(), west.hasCell()); east.serves() && west.serves() {
						t.Fatal("both places serve")
					}
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
			})
		})
	}
}

// drawAndRun does one thing at a site, and checks that only a move has changed its fence.
func drawAndRun(random *rand.Rand, here, there *site) (did string) {
	t, before, had := here.T, here.fence(), here.hasCell()
	switch random.IntN(12) {
	case 0, 1, 2, 3:
		calls := []string{"", "", "freeze", "take", "leave", "open", "open", "clear", "thaw", "discard"}
		last, unsettled := calls[random.IntN(len(calls))], random.IntN(2) == 0
		if !had && before.Phase == "" {
			here, there = there, here
		}
		if !here.hasCell() && here.fence().Phase == "" {
			return "has nothing to move"
		}
		return fmt.Sprintf("(%s) moves until %q %t: %v", here.Name, last, unsettled, moveUntil(here, there, last, unsettled))
	case 4:
		if did = "is written to"; here.serves() || there.fence().HasMoved() {
			<-here.Attempt(here.Script("a", `INSERT INTO t VALUES (1)`))
		}
	case 5:
		did = "packs"
		restart(here.World, func(string) {})
	case 6:
		did = "is backed up"
		here.backUp()
	case 7:
		did = "purges"
		here.PurgeRound()
	case 8:
		if did = "restores its backup"; here.backup != nil {
			b := here.backup
			_ = here.Backups.PutBack(t.Context(), b.Parcel, celldb.NewSpool(bytes.Clone(b.file)), cellops.WriteTerms{Key: fmt.Sprint(random.Int()), Replace: true})
		}
	case 9:
		if did = "is imported over"; had {
			file := here.FileOf("a")
			_ = here.Overwrite("a", io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, overwrite.UnlessEmpty(true))
		}
	default:
		from, losesIndex := []*backupOfCell{nil, here.backup}[random.IntN(2)], random.IntN(2) == 0 || len(here.RawFile("a")) == 0
		fromBackup := here.damageAndRepair(1+random.IntN(2), losesIndex, from)
		if did = fmt.Sprint("is repaired ", losesIndex, fromBackup); fromBackup && bytes.Contains(from.file, []byte("the first row")) && !here.hasCell() {
			t.Error("the cell lacks the backup's state, which the repair says that it has")
		}
		if sign := Must(cellmove.ReadSign(t.Context(), here.FleetStore(), "a")).Value; isLostStep(before, sign.Fence, here.hasCell()) {
			before = sign.Fence
		}
	}
	if after := here.fence(); !after.Same(before) {
		t.Errorf("%s %s, and its fence has gone from %+v to %+v", here.Name, did, before, after)
	}
	return did
}

// isLostStep reports whether a repair may leave another fence: with a copy that is lost, or without a step that raised a fence and was never answered.
func isLostStep(before, after cellmove.Fence, hasCell bool) bool {
	switch before.Phase {
	case cellmove.Arriving:
		return !hasCell
	case cellmove.Leaving:
		return after.Phase == ""
	case cellmove.Left:
		return after.Phase == cellmove.Leaving
	case cellmove.Gone:
		return after.Phase == cellmove.Left || after.Phase == cellmove.Arriving
	}
	return false
}

func TestFinishingAMoveSparesTheOnlyCopy(t *testing.T) {
	inSites(t, func(t *testing.T, east, west *site) {
		_ = moveUntil(east, west, "open", false)
		west.damageAndRepair(9, true, nil)
		west.Expect(west.Script("a", `INSERT INTO t VALUES ('a client has followed the 410')`), "200")
		if err := moveUntil(east, west, "", false); err == nil || !east.hasCell() {
			t.Errorf("the move says %v", err)
		}
	})
}

func TestARepairTakesTheBackupOfACellThatHasComeBack(t *testing.T) {
	inSites(t, func(t *testing.T, east, west *site) {
		Check(moveUntil(east, west, "", false))
		finishPurges(east.World)
		restart(east.World, func(string) {})
		Check(moveUntil(west, east, "", false))
		time.Sleep(time.Second)
		if east.backUp(); !east.damageAndRepair(1, true, east.backup) || !east.serves() {
			t.Errorf("the cell has the fence %+v", east.fence())
		}
	})
}

func TestARepairKeepsAFenceThatWasOnlyInTheLostBytes(t *testing.T) {
	for _, how := range []string{"its sign", "a backup, for a sign of 0.6.0"} {
		for _, losesIndex := range []bool{true, false} {
			t.Run(fmt.Sprint(how, losesIndex), func(t *testing.T) {
				inSites(t, func(t *testing.T, east, west *site) {
					Check(moveUntil(east, west, "", false))
					finishPurges(east.World)
					if time.Sleep(time.Second); how != "its sign" {
						east.backUp()
						east.signAs060()
					}
					east.damageAndRepair(9, losesIndex, east.backup)
					east.Expect(east.Request("a", "/"), "410 the cell has moved to west")
				})
			})
		}
	}
}

func TestABackupOfACellThatHasLeftServesInNoOtherFleet(t *testing.T) {
	inSites(t, func(t *testing.T, east, west *site) {
		_ = moveUntil(east, west, "clear", false)
		east.backUp()
		rescued := newSite(east.Elsewhere(), "rescued")
		for _, key := range []string{"first", "again"} {
			Check(rescued.Backups.PutBack(t.Context(), east.backup.Parcel, celldb.NewSpool(bytes.Clone(east.backup.file)), cellops.WriteTerms{Key: key}))
		}
		if rescued.Expect(rescued.Request("a", "/"), "410 the cell has moved to west"); !rescued.hasCell() {
			t.Error("the backup's data is gone")
		}
		Check(moveUntil(rescued, west, "", false))
	})
}

// Version 0.6.0 has moved the cell, so the sign never learned which copy was opened.
func TestARepairKeepsACopyThatWasOpenedBeforeItsSignWasFilledIn(t *testing.T) {
	fillers := map[string]func(east, west *site){
		"the same move":           func(east, west *site) { Check(moveUntil(east, west, "", false)) },
		"a cancellation":          func(_, west *site) { Check(cellmove.CallOff(west.T.Context(), west)) },
		"an unfinished move back": func(east, west *site) { _ = moveUntil(west, east, "send", false) },
	}
	for by, fill := range fillers {
		t.Run(by, func(t *testing.T) {
			inSites(t, func(t *testing.T, east, west *site) {
				_ = moveUntil(east, west, "leave", false)
				restart(west.World, func(string) {})
				Check(moveUntil(east, west, "", false))
				west.signAs060()
				fill(east, west)
				before := west.fence()
				if west.damageAndRepair(1, true, nil); !west.hasCell() || !west.fence().Same(before) {
					t.Errorf("the cell has its data: %t, and the fence %+v", west.hasCell(), west.fence())
				}
			})
		})
	}
}
