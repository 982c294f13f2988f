package audit

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

// largeCommit is the size above which a commit skips the log.
const largeCommit = 2 << 20

// largePut is mostly well over largeCommit, and sometimes just about it. The app makes most of the blobs itself,
// so that it is the commit, and not the request, that a node may have no room for.
func largePut(r *rand.Rand, blob int) Op {
	size := pick(r, largeCommit-100_000+r.IntN(200_000), largeCommit+r.IntN(4<<20), largeCommit+r.IntN(4<<20))
	if r.IntN(4) > 0 {
		return Op{Kind: Put, A: blob, Data: noise(r, 16), Size: size}
	}
	data := noise(r, size)
	stamp(data)
	return Op{Kind: Put, A: blob, Data: data}
}

// heave sends a large write. One with a key is repeated until it is answered, and one without never.
func (c *client) heave(ctx context.Context, at *cell, r *rand.Rand) {
	op := largePut(r, r.IntN(2))
	op.Ending = pick(r, Succeed, Succeed, Succeed, Succeed, Succeed, Succeed, Dawdle, Fail)
	e := c.errand(at, call{Op: op, Keyed: r.IntN(2) == 0})
	if !e.Keyed {
		e.once(r, guise{})
	} else if e.insist(ctx, r) && r.IntN(3) == 0 {
		e.once(r, guise{})
	}
}

// surge sends a large write to each of some cells at once, now and then, which is more than their nodes have room for.
func (c *client) surge(ctx context.Context, cells []*cell, r *rand.Rand) {
	for sleep(ctx, 10*time.Second+upTo(r, 30*time.Second)) {
		var writers sync.WaitGroup
		for _, at := range cells {
			r := rand.New(rand.NewPCG(r.Uint64(), 0))
			writers.Go(func() { c.errand(at, call{Op: Op{Kind: Put, Data: noise(r, 16), Size: 12 << 20}}).once(r, guise{}) })
		}
		writers.Wait()
	}
}

// largeStatuses counts the answers to large writes.
func largeStatuses(r *record) map[int]int {
	counts := map[int]int{}
	for _, at := range r.Cells {
		for _, k := range at.Calls {
			for _, t := range k.Tries {
				if k.Size > largeCommit {
					counts[t.Status]++
				}
			}
		}
	}
	return counts
}

func ackedLarge(k *call, t try) bool {
	return k.Size > largeCommit && len(k.Tries) == 1 && t.Status == http.StatusOK
}

// withLarge returns a view that has the blob of a large write, and the blob's number.
func (s specimen) withLarge(views []*View) (*View, int) {
	for _, k := range s.Calls {
		for _, v := range views {
			if k.Size > largeCommit && v != nil && string(v.Blobs[k.A]) == string(k.Data) {
				return v, k.A
			}
		}
	}
	panic(lacking{})
}

// pastAcrossLarge moves a past to just after the answer to a large write that it lacks.
func (s specimen) pastAcrossLarge() {
	p := s.past(false)
	p.At = s.tried(func(k *call, t try) bool { return ackedLarge(k, t) && t.View.N > p.View.N }).End + 1
}

var violationsOfLarge = []violation[specimen]{
	{"a lost large write", durable, func(s specimen) { s.Final.Log = s.Final.Log[:s.tried(ackedLarge).View.N-1] }},
	{"a large write that was refused, and took effect", refused, func(s specimen) { s.tried(ackedLarge).Status = http.StatusServiceUnavailable }},
	{"a large write that failed, and took effect", undone, func(s specimen) { s.tried(ackedLarge).Status = StatusFailed }},
	{"a large write applied twice", once, func(s specimen) { s.add(s.called(ackedLarge).ID) }},
	{"a large write of another run", saved, func(s specimen) { s.tried(ackedLarge).View.Nonce++ }},
	{"a past that lacks a large write", remembered, specimen.pastAcrossLarge},
	{"a past with a torn large blob", intact, func(s specimen) {
		var views []*View
		for _, p := range s.Pasts {
			views = append(views, p.View)
		}
		v, blob := s.withLarge(views)
		v.Blobs[blob][0]++
	}},
	{"a backup with a torn large blob", intact, func(s specimen) {
		var views []*View
		for i := range s.Copies {
			views = append(views, &s.Copies[i].View)
		}
		v, blob := s.withLarge(views)
		v.Blobs[blob][0]++
	}},
}

var violationsAroundLarge = []violation[*record]{
	{"a restore that keeps a later blob", intact, func(r *record) { _, rest := rewoundPage(r); rest[0].Digest[0]++ }},
	{"a purged cell's letter goes to the name's next user", withheld, func(r *record) {
		h := first(r.Heirs, func(heir) bool { return true })
		h.Got = append(h.Got, h.Old[0])
	}},
	{"the name's next user gets no mail", finished, func(r *record) { first(r.Heirs, func(heir) bool { return true }).Got = nil }},
}
