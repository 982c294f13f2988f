package quota

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
)

// fill takes shares of one until it is refused.
func fill(p *Pool, who func(int) Claimant) (shares []*Share) {
	for {
		s := new(p.Share(who(len(shares))))
		if !s.Grow(1) {
			return shares
		}
		shares = append(shares, s)
	}
}

func TestNobodyFillsAPoolAlone(t *testing.T) {
	for want, who := range map[int]func(int) Claimant{
		765:  func(int) Claimant { return Claimant{Cell: "a"} },
		1440: func(i int) Claimant { return Claimant{Cell: fmt.Sprint(i)} },
		170:  func(i int) Claimant { return Claimant{Cell: fmt.Sprint(i), Preview: true} },
		306:  func(i int) Claimant { return Claimant{Group: fmt.Sprint(i), Cell: "a", Preview: true} },
	} {
		p := New(1530)
		shares := fill(p, who)
		if len(shares) != want || !new(p.Share(Claimant{Group: "other", Cell: "b"})).Grow(1) {
			t.Errorf("%+v and its like got %d, want %d and room for another", who(0), len(shares), want)
		}
		for _, s := range shares {
			s.Release()
		}
		if p.Used() != 1 || len(p.totals) != 2 {
			t.Errorf("%d are still used, by %v", p.Used(), p.totals)
		}
	}
}

func TestClaimsWaitOnlyBehindTheirOwnCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, a := New(100), Claimant{Cell: "a"}
		shares := fill(p, func(int) Claimant { return a })
		if shares[0].Wanted() {
			t.Error("a share is wanted while nobody waits")
		}
		impatient, giveUp := context.WithCancel(t.Context())
		results := make(chan string, 3)
		for i, ctx := range []context.Context{impatient, t.Context(), t.Context()} {
			go func() {
				s := p.Share(a)
				results <- fmt.Sprint(i, s.Await(ctx, 1), s.Held())
			}()
			synctest.Wait()
		}
		other := p.Share(Claimant{Cell: "b"})
		if other.Await(t.Context(), 1) != nil || other.Wanted() || !shares[0].Wanted() {
			t.Error("a cell that holds little was kept waiting, or is wanted in place of the one that holds much")
		}
		other.Release()
		for i, next := range []func(){giveUp, shares[0].Release, shares[1].Release} {
			next()
			if got, want := <-results, []string{"0 context canceled 0", "1 <nil> 1", "2 <nil> 1"}[i]; got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		if len(p.lines) != 0 {
			t.Errorf("lines are left: %v", p.lines)
		}
	})
}

func TestAPreviewWantsOnlyItsOwnShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, preview := New(100), Claimant{Group: "pr", Cell: "a", Preview: true}
		own := fill(p, func(int) Claimant { return preview })
		others := fill(p, func(int) Claimant { return Claimant{Cell: "a"} })
		go func() { _ = new(p.Share(preview)).Await(t.Context(), 1) }() // It ends with the test.
		synctest.Wait()
		if !own[0].Wanted() || others[0].Wanted() {
			t.Errorf("its own is wanted: %t; another fleet's: %t", own[0].Wanted(), others[0].Wanted())
		}
	})
}

func TestLargeSharesLeaveRoomForSmallOnes(t *testing.T) {
	const size, small = 512 << 10, 4 << 10
	for large := int64(small + 1); large < 2*size; large += 1 << 10 {
		p, count := NewWithHeadroom(size), 0
		for new(p.Share(Claimant{Cell: fmt.Sprint(count)})).Grow(large) {
			count++
		}
		if count == 0 || !new(p.Share(Claimant{Cell: "other"})).Grow(small) {
			t.Fatalf("%d shares of %d were granted, want some, and room for a small one", count, large)
		}
	}
}

func TestAGroupThatHoldsLittleMayUseTheHeadroom(t *testing.T) {
	const size, small = 512 << 10, 4 << 10
	p := NewWithHeadroom(size)
	for cell := 0; new(p.Share(Claimant{Group: "busy", Cell: fmt.Sprint(cell)})).Grow(small); cell++ {
	}
	if !new(p.Share(Claimant{Group: "idle", Cell: "a"})).Grow(2 * small) {
		t.Errorf("another group got no large share, with %d free", size-p.Used())
	}
}
