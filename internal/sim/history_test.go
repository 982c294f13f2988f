package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

const day = 24 * time.Hour

func (s *script) keepFor(n *node, keep time.Duration) {
	s.must(s.wait(s.order(n, func(n remote.Node, o control.Order) error {
		o.History = &keep
		_, err := n.Report(s.client.Context(), control.ReportOrder{Order: o})
		return err
	})))
}

func (s *script) past(n *node, cell string, at cellops.Point) (file []byte, _ error) {
	err := s.wait(background(func() error {
		found, err := n.engine.Past(n.Context(), cell, at)
		if err == nil {
			file, err = io.ReadAll(io.NewSectionReader(found, 0, found.Info().Bytes))
		}
		return err
	}))
	return file, err
}

// say makes text all of a cell, and returns the second after.
func (s *script) say(n *node, cell, text string) cellops.Point {
	s.t.Helper()
	p := patch.Patch{Size: int64(len(text))}
	if text != "" {
		p.Extents = []patch.Extent{{Data: []byte(text)}}
	}
	s.must(s.wait(background(func() error { return s.commitTo(n.Context(), n.engine, cell, p) })))
	s.Run(time.Second)
	return cellops.Point{At: s.wall()}
}

func (s *script) expectPast(n *node, cell string, at cellops.Point, want string) {
	s.t.Helper()
	if got, err := s.past(n, cell, at); err != nil || string(got) != want {
		s.t.Fatalf("at %s, %s has %q (%v), want %q", at, cell, got, err, want)
	}
}

func (s *script) expectOutside(n *node, at cellops.Point) {
	s.t.Helper()
	if _, err := s.past(n, "x", at); !errors.Is(err, cellops.ErrOutsideHistory) {
		s.t.Fatalf("at %s: %v", at, err)
	}
}

// archiver gives the range to a node that archives its commits within a lag.
func (s *script) archiver(lag time.Duration) *node {
	s.tuning.ExpiryLag = lag
	k := s.keeper(1 << 20)
	s.Run(10 * time.Second)
	return k
}

// version is a cell's file after a commit.
type version struct {
	cellops.Stamp
	origin cellops.Origin
	file   []byte
}

func TestPastStatesEqualThoseRecordedThroughEveryKindOfMove(t *testing.T) {
	testkit.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, 2); seed++ {
		play(t, func(s *script) {
			s.tuning.CacheBytes, s.tuning.DiskBytes, s.tuning.SendRate = 64*pack.BlockSize, 1<<30, 1<<30
			s.tuning.CheckpointBytes, s.tuning.TailBytes, s.tuning.PartBytes = 2<<20, 1<<30, 5000
			s.tuning.PackBytes, s.tuning.KeptBytes, s.tuning.PackAge = 200<<10, 1<<20, time.Minute
			random, cells, holder := rand.New(rand.NewPCG(seed, 0)), []string{"x", "y", "z"}, s.a
			versions := map[string][]version{"x": {{}}, "y": {{}}, "z": {{}}}
			ofOrigins, named := rand.New(rand.NewPCG(seed, 1)), map[string]positions{"x": {}, "y": {}, "z": {}}
			began := s.wall()
			for round := range 9 {
				holder = s.pass(holder, s.startNode(fmt.Sprint("n", round), fmt.Sprint("h", random.IntN(2)), round+1), round%3 == 2)
				if round == 3 || round == 6 {
					s.split(holder, round/3-1)
				}
				s.disk(holder.Host).SetFull(round%4 == 1)
				for range 40 {
					cell := pick(random, cells)
					origin := originOf(ofOrigins.Uint64N(cellops.MaxRestoreID))
					versions[cell] = append(versions[cell], s.changeAtRandom(holder, random, cell, origin, versions[cell][len(versions[cell])-1].file))
					s.Run(spread(random, 2*time.Second))
					at := cellops.Point{At: began.Add(time.Duration(random.Int64N(int64(s.wall().Sub(began)))))}
					if random.IntN(3) == 0 {
						at = cellops.Point{BeforeRelease: 1 + random.IntN(round+2)}
					}
					s.expectVersion(holder, cell, at, versions[cell])
					s.expectSteps(holder, ofOrigins, cell, versions[cell], named[cell])
				}
			}
			if len(s.keys("history/")) == 0 {
				t.Error("nothing was archived")
			}
		})
	}
}

// pass moves all ranges to a new node.
func (s *script) pass(from, to *node, crash bool) *node {
	s.Run(time.Second)
	moves := []control.Move{{To: to.Node}}
	for _, l := range s.leases(0) {
		moves[0].Ranges = append(moves[0].Ranges, l.Range)
	}
	if crash {
		from.Kill()
		s.must(s.wait(s.recover(from, to)))
	} else {
		s.must(s.wait(s.order(from, func(n remote.Node, o control.Order) error {
			return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: moves})
		})))
	}
	return to
}

// changeAtRandom patches a cell, or now and then empties it or replaces it whole.
func (s *script) changeAtRandom(n *node, random *rand.Rand, cell string, origin cellops.Origin, file []byte) (next version) {
	change := &engine.Change{Patch: randomChange(random, int64(len(file)))}
	switch next.file = change.Apply(slices.Clone(file)); random.IntN(12) {
	case 0:
		change, next.file = &engine.Change{}, nil
	case 1:
		change = &engine.Change{File: io.NewSectionReader(bytes.NewReader(next.file), 0, int64(len(next.file)))}
		s.Run(time.Second - time.Duration(s.wall().Nanosecond())) // It may wait for its turn before it is stamped.
	}
	change.Origin, next.origin = origin, origin
	s.must(s.wait(background(func() error {
		txn, err := n.engine.Begin(n.Context(), cell)
		if err != nil {
			return err
		}
		next.Stamp = cellops.Stamp{At: s.wall().Unix(), Release: n.Release}
		proof, err := txn.Commit(change)
		if err != nil {
			return err
		}
		return proof.Wait(n.Context())
	})))
	return next
}

func (s *script) expectVersion(n *node, cell string, at cellops.Point, versions []version) {
	s.t.Helper()
	want := versions[len(versions)-1]
	if i := slices.IndexFunc(versions, func(v version) bool { return at.Precedes(v.Stamp) }); i > 0 {
		want = versions[i-1]
	}
	if got, err := s.past(n, cell, at); err != nil || !bytes.Equal(got, want.file) {
		s.t.Fatalf("at %s, %s has %d bytes (%v), and they are not the %d of %+v", at, cell, len(got), err, len(want.file), want.Stamp)
	}
}

func TestHistoryNamesTheReleasesAndTheCellsThatTheyWrote(t *testing.T) {
	testkit.Slow(t)
	play(t, func(s *script) {
		k := s.archiver(time.Minute)
		s.say(k, "x", "first")
		s.say(k, "x", "second")
		s.say(k, "untouched", "same")
		s.say(k, "deleted", "soon gone")
		s.Run(2 * time.Hour)
		bad := s.pass(k, s.startNode("bad", "h1", 2), false)
		s.say(bad, "x", "blank")
		s.say(bad, "deleted", "")
		s.say(bad, "new", "since")
		var history cellops.History
		var written []cellops.CellSteps
		s.must(s.wait(background(func() (err error) {
			if history, err = bad.engine.History(bad.Context(), "x"); err == nil {
				written, err = bad.engine.StepsIn(bad.Context(), keyspace.Root, cellops.Point{BeforeRelease: 2})
			}
			return err
		})))
		if w := history.Writers; len(w) != 2 || w[0].Release != 1 || w[0].Commits != 2 || !w[0].Last.After(w[0].First) || w[1].Release != 2 || w[1].First.Sub(w[0].Last) < 2*time.Hour {
			t.Errorf("the writers are %+v", w)
		}
		if len(written) != 3 || slices.ContainsFunc(written, func(w cellops.CellSteps) bool { return w.Cell == "untouched" || w.Steps[0].Release != 2 }) {
			t.Errorf("the written cells are %+v", written)
		}
		for cell, want := range map[string]string{"x": "second", "untouched": "same", "deleted": "soon gone", "new": ""} {
			s.expectPast(bad, cell, cellops.Point{BeforeRelease: 2}, want)
		}
		if _, err := s.past(bad, "x", cellops.Point{}); !errors.Is(err, cellops.ErrUnknownRelease) {
			t.Errorf("before release 0: %v", err)
		}
		s.expectOutside(bad, cellops.Point{At: s.wall().Add(time.Minute)})
	})
}

func TestWhatWasDeletedExpiresInARangeThatNobodyWritesTo(t *testing.T) {
	const keep, lag = 4 * time.Minute, time.Minute
	play(t, func(s *script) {
		s.tuning.ExpiryLag, s.tuning.PackBytes, s.tuning.KeptBytes, s.tuning.PackAge = lag, 1<<20, 1<<20, lag/12
		k := s.pass(s.a, s.startNode("k", "h9", 1), false)
		s.keepFor(k, keep)
		s.say(k, "bystander", "stays")
		s.say(k, "leaver", "goodbye")
		before := s.say(k, "x", "a deleted row")
		s.Run(2 * lag)
		s.say(k, "x", "what is left")
		s.say(k, "leaver", "")
		s.Run(keep - 3*lag)
		s.expectPast(k, "x", before, "a deleted row")
		s.expectPast(k, "leaver", before, "goodbye")
		s.Run(lag + 10*time.Second)
		s.expectOutside(k, before)
		s.Run(4 * lag)
		for _, text := range []string{"a deleted row", "goodbye", "leaver"} {
			if keys := s.mentions(text); len(keys) > 0 || s.disk("h9").Mentions(text) {
				t.Errorf("%q is on the disk, or in %v", text, keys)
			}
		}
		if keys := s.keys("history/"); len(keys) > 0 {
			t.Errorf("%v is left", keys)
		}
		// A longer history does not bring back what has gone.
		s.keepFor(k, day)
		s.expectOutside(k, before)
		s.expectOutside(k, cellops.Point{BeforeRelease: 1})
		s.expectPast(k, "bystander", cellops.Point{At: s.wall()}, "stays")
	})
}

func TestNoHistoryKeepsNothing(t *testing.T) {
	play(t, func(s *script) {
		s.keepFor(s.a, 0)
		s.Run(10 * time.Second)
		before := s.say(s.a, "y", "early")
		s.writeMany(s.a, 100)
		s.expectOutside(s.a, cellops.Point{At: s.wall()})
		if s.count(s.a, "PUT", "history/") > 0 {
			t.Error("history was saved")
		}
		s.keepFor(s.a, day)
		s.expectOutside(s.a, before)
		s.Run(time.Second)
		after := s.say(s.a, "y", "late")
		s.say(s.a, "y", "later")
		s.writeMany(s.a, 100)
		s.expectPast(s.a, "y", after, "late")
	})
}

func (s *script) erase(n *node, cell string) {
	s.t.Helper()
	err := engine.ErrAgain
	for try := 0; try < 30 && errors.Is(err, engine.ErrAgain); try++ {
		s.Run(time.Duration(min(try, 1)) * time.Second)
		err = s.wait(background(func() error { return n.engine.Erase(n.Context(), cell) }))
	}
	s.must(err)
	s.must(s.wait(background(func() error { return n.engine.Flush(n.Context(), keyspace.HashOf(cell)) })))
}

func TestAnErasedCellIsInNoObjectAndOnNoDisk(t *testing.T) {
	testkit.Slow(t)
	play(t, func(s *script) {
		k := s.archiver(time.Second)
		var early cellops.Point
		for i := range 3 {
			s.say(k, "victim", fmt.Sprint("private ", i))
			early = s.say(k, "x", "early")
			s.say(k, "x", "late")
			s.Run(time.Hour + time.Minute)
		}
		// The cell is now in volumes that both halves name, in their shared pack, and in a tail object of an earlier holder.
		s.say(k, "victim", "private 3")
		for _, neighbour := range cellNames(6) {
			s.say(k, neighbour, "keeps the tail object alive")
		}
		s.Run(10 * time.Second)
		s.split(k, 0)
		half := keyspace.At(keyspace.HashOf("victim"), 1)
		s.must(s.wait(s.order(k, func(n remote.Node, o control.Order) error {
			return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: s.b.Node, Ranges: []keyspace.Range{half}}}})
		})))
		s.say(s.b, "victim", "")
		s.erase(s.b, "victim")
		s.must(s.wait(background(func() error { return k.engine.Flush(k.Context(), keyspace.HashOf("victim")) })))
		for _, text := range []string{"victim", "private"} {
			if keys := s.mentions(text); len(keys) > 0 || s.disk("h9").Mentions(text) || s.disk("h2").Mentions(text) {
				t.Errorf("%q is on a disk, or in %v", text, keys)
			}
		}
		s.expectPast(s.b, "victim", early, "")
		s.expectPast(map[bool]*node{true: s.b, false: k}[half.Contains(keyspace.HashOf("x"))], "x", early, "early")
	})
}

func TestAnErasureReachesASplitRangeWhoseLeaseWasMissing(t *testing.T) {
	testkit.Slow(t)
	play(t, func(s *script) {
		k := s.archiver(time.Second)
		s.say(k, "victim", "private")
		s.Run(time.Hour + time.Minute)
		s.split(k, 0)
		s.oracle.damageIsExpected = true
		parent := testkit.Must(s.objects.Get(context.Background(), lease.Key(keyspace.Root)))
		s.must(s.objects.Delete(context.Background(), lease.Key(keyspace.Root)))
		s.say(k, "victim", "")
		if err := s.wait(background(func() error { return k.engine.Erase(k.Context(), "victim") })); err == nil {
			t.Error("an erasure has passed over the packs of a range whose lease is missing")
		}
		testkit.Must(s.objects.Put(context.Background(), lease.Key(keyspace.Root), parent.Data, bucket.Condition{}))
		s.must(s.wait(background(func() error { return k.engine.Flush(k.Context(), keyspace.HashOf("victim")) })))
		s.Run(2 * time.Hour)
		if s.erase(k, "victim"); len(s.mentions("private")) > 0 {
			t.Errorf("the cell is in %v", s.mentions("private"))
		}
	})
}

func TestAnErasureSparesWhatWasWrittenSince(t *testing.T) {
	testkit.Slow(t)
	play(t, func(s *script) {
		k := s.archiver(time.Second)
		old := s.say(k, "x", "private")
		s.Run(2 * time.Hour)
		s.say(k, "x", "also private")
		s.say(k, "x", "")
		reborn := s.say(k, "x", "new")
		s.say(k, "x", "newer")
		for range 2 {
			s.erase(k, "x")
			if keys := s.mentions("private"); len(keys) > 0 {
				t.Errorf("the old bytes are in %v", keys)
			}
			s.expectPast(k, "x", old, "")
			s.expectPast(k, "x", reborn, "new")
			s.expectPast(k, "x", cellops.Point{At: s.wall()}, "newer")
		}
	})
}

func TestAPartThatLandsLateDoesNotUndoAnErasure(t *testing.T) {
	play(t, func(s *script) {
		k := s.archiver(time.Hour)
		s.say(k, "victim", "private")
		s.say(k, "victim", "")
		s.once(k, "PUT", "history/", func(f *world.Fate) { f.There = 15 * time.Second })
		s.erase(k, "victim")
		if s.Run(16 * time.Second); len(s.mentions("private")) > 0 {
			t.Errorf("the bytes are back in %v", s.mentions("private"))
		}
	})
}

func TestDamagedHistoryIsRefusedAndHarmsNoCell(t *testing.T) {
	for name, catalog := range map[string]bool{"a part": false, "the catalog": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.Run(10 * time.Second)
				before := s.say(s.a, "y", "early")
				s.say(s.a, "y", "late")
				s.writeMany(s.a, 60)
				s.pass(s.a, s.b, false)
				s.Run(time.Second)
				keys := s.archivesOf(s.leases(0)[0])
				if !catalog {
					keys = keys[1:]
				}
				s.must(s.objects.Delete(context.Background(), keys[0]))
				if _, err := s.past(s.b, "y", before); !errors.Is(err, record.ErrDamaged) {
					t.Errorf("got %v", err)
				}
				s.Run(10 * time.Second)
				if most := s.mostPacks(s.b, 100); most > pack.MaxLayers+2 {
					t.Errorf("the lease came to name %d packs", most)
				}
				if file, err := s.past(s.b, "y", before); err == nil {
					t.Errorf("got %q", file)
				}
				s.expect(s.b, 160)
			})
		})
	}
}

func TestARangeIsReadBackInFewRequests(t *testing.T) {
	testkit.Slow(t)
	const cells = 500
	play(t, func(s *script) {
		s.tuning.CacheBytes, s.tuning.PartBytes = 64<<20, 1<<20
		k := s.archiver(time.Second)
		var before cellops.Point
		for round := range 4 {
			if round == 1 {
				before.At = s.wall()
			}
			for i := range cells {
				text := fmt.Append(nil, "round ", round)
				go func() {
					_ = s.commitTo(k.Context(), k.engine, fmt.Sprint(i), patch.Patch{Size: 7, Extents: []patch.Extent{{Data: text}}}) // The reads below show a failure.
				}()
			}
			s.Run(time.Hour + time.Minute)
		}
		var written []cellops.CellSteps
		asked := s.count(k, "GET", "history/")
		s.must(s.wait(background(func() (err error) {
			written, err = k.engine.StepsIn(k.Context(), keyspace.Root, before)
			return err
		})))
		for _, w := range written {
			s.expectPast(k, w.Cell, before, "round 0")
		}
		if reads := s.count(k, "GET", "history/") - asked; len(written) != cells || reads == 0 || reads > 4 {
			t.Errorf("%d cells in three volumes took %d reads", len(written), reads)
		}
	})
}
