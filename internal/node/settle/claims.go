package settle

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// claimsTime is how long one order for claims goes on to further cells.
const claimsTime = 2 * time.Second

// Claims says what a range's cells record of their mail with some subjects. It reads no cell of an app that has no mail.
func (st *Settler) Claims(ctx context.Context, o letters.ClaimsOrder) (letters.ClaimsAnswer, error) {
	if !st.kernel.App.Has(app.OnMail) {
		return letters.ClaimsAnswer{}, nil
	}
	return inRound(ctx, st, letters.Scope{Range: o.Range, Preview: true}, func(p *round) (letters.ClaimsAnswer, error) { return p.claims(ctx, o) })
}

// Check returns the letters of some claims that their subjects have no record of.
func (st *Settler) Check(ctx context.Context, o letters.CheckOrder) ([]letters.Break, error) {
	return inRound(ctx, st, letters.Scope{Range: o.Range, Preview: true}, func(p *round) ([]letters.Break, error) { return p.check(ctx, o.Claims) })
}

func (p *round) claims(ctx context.Context, o letters.ClaimsOrder) (answer letters.ClaimsAnswer, err error) {
	answer.Damage = p.damaged[o.Range]
	isSubject, isFull := o.Subjects.Matcher(), func() bool { return len(answer.Claims) >= maxChangeEntries }
	var mu sync.Mutex
	answer.Next, err = p.eachInPage(ctx, o.After, isFull, func(ctx context.Context, name string) error {
		witness := letters.End{Cell: cellops.IDOf(name), Name: name}
		ledger, err := p.ledgerAt(ctx, name, cellops.Point{})
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			answer.Unread = append(answer.Unread, witness)
			return restore.UnlessUnreadable(err)
		}
		answer.Claims = append(answer.Claims, ledger.Claims(witness, isSubject)...)
		return nil
	})
	return answer, err
}

// eachInPage visits the range's cells whose names sort above after, several at once. If it stops
// because the page is full or its time is up, it returns the last name. A range whose cells are not known has none.
func (p *round) eachInPage(ctx context.Context, after string, isFull func() bool, visit func(context.Context, string) error) (last string, _ error) {
	if !slices.ContainsFunc(p.held, func(span keyspace.Range) bool { return span.Covers(p.Range) }) {
		return "", &engine.MovedError{}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Values(p.names)), func(name string) bool { return name <= after })
	began := time.Now()
	for some := range slices.Chunk(names, parallelLedgers) {
		err := eachCell(ctx, some, cellops.IDOf, func(ctx context.Context, _ int, one []string) error {
			p.settler.pace.GiveWay(ctx)
			return visit(ctx, one[0])
		})
		if err != nil || isFull() || time.Since(began) >= claimsTime {
			return some[len(some)-1], err
		}
	}
	return "", nil
}

// check passes over a subject that is damaged, which has been found as a witness.
func (p *round) check(ctx context.Context, claims []letters.Claim) (breaks []letters.Break, _ error) {
	var mu sync.Mutex
	err := eachCell(ctx, claims, func(c letters.Claim) cellops.CellID { return c.Subject }, func(ctx context.Context, _ int, claims []letters.Claim) error {
		p.settler.pace.GiveWay(ctx)
		name, err := p.nameOf(ctx, claims[0].Subject)
		var ledger letters.Ledger
		if name != "" {
			ledger, err = p.ledgerAt(ctx, name, cellops.Point{})
		}
		if err != nil {
			return restore.UnlessUnreadable(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, c := range claims {
			breaks = append(breaks, c.Breaks(name, ledger)...)
		}
		return nil
	})
	return breaks, err
}
