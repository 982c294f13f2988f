package mail

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// One cell loses a letter from each of many senders, which are all gone. Its changes take several answers, and each range is ordered twice.
func TestEachLetterIsListedOnceThroughPartsAndRepeats(t *testing.T) {
	const senders, perAnswer = 2500, 700
	hub := letters.Changes{Cell: cellops.IDOf("hub"), Name: "hub"}
	for i := range senders {
		lost := letters.RecipientChange{Lost: letters.Spans{{Origin: letters.NewOrigin(), First: 1, Last: 1}}}
		hub.Had = append(hub.Had, letters.HadEntry{From: cellops.IDOf(fmt.Sprint(i)), Located: i%10 != 0, RecipientChange: lost})
	}
	mux := http.NewServeMux()
	rpc.Handle(mux, letters.ChangesPath, func(_ context.Context, o letters.ChangesOrder) (letters.ChangesAnswer, error) {
		answer := letters.ChangesAnswer{Cells: []letters.Changes{hub.Part(o.Skip, perAnswer)}, Skip: o.Skip + perAnswer}
		if answer.Skip >= senders {
			answer.Done, answer.Skip = 1, 0
		}
		return answer, nil
	})
	rpc.Handle(mux, letters.HadPath, func(_ context.Context, o letters.HadOrder) ([]letters.HadAnswer, error) {
		return make([]letters.HadAnswer, len(o.Questions)), nil
	})
	rpc.Handle(mux, letters.SettlePath, func(_ context.Context, o letters.SettleOrder) (breaks []letters.Break, _ error) {
		for _, p := range o.Pairs {
			if !o.Range.Contains(p.From.Cell.Hash) || o.Restore != 3 || o.Preview {
				return nil, errors.New("the order is for another range or restore")
			}
			breaks = append(breaks, p.Breaks(p.Decide(letters.Sent{}, nil))...)
		}
		return breaks, nil
	})

	breaks, _, err := Settle(t.Context(), eachTwice(t, mux), 3, Plan{Moves: []letters.Move{{Cell: hub.Cell}}})
	kinds := map[letters.Kind]int{}
	for _, b := range breaks {
		kinds[b.Kind]++
	}
	if err != nil || len(breaks) != senders || kinds[letters.Unknown] != senders/10 || kinds[letters.Missing] != senders-senders/10 {
		t.Errorf("got %v and %v", kinds, err)
	}
}

// eachTwice gives every range to one node, and orders it whole and again in halves.
func eachTwice(t *testing.T, mux *http.ServeMux) Each {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	credentials := rpc.Credentials{Token: "token"}
	go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
	node := cellops.Node{Client: rpc.NewClient(credentials), Addr: listener.Addr().String()}
	return func(ctx context.Context, wanted func(keyspace.Range) bool, do func(context.Context, cellops.Node, keyspace.Range) error) (err error) {
		for _, span := range append(keyspace.Level(0), keyspace.Level(1)...) {
			if wanted(span) {
				err = errors.Join(err, do(ctx, node, span))
			}
		}
		return err
	}
}

func TestANodeThatAnswersAboutOneCellWithoutEndIsGivenUp(t *testing.T) {
	mux := http.NewServeMux()
	rpc.Handle(mux, letters.ChangesPath, func(_ context.Context, o letters.ChangesOrder) (letters.ChangesAnswer, error) {
		if o.Skip > 10*maxAnswersPerCell {
			return letters.ChangesAnswer{}, errors.New("the controller still collects them")
		}
		return letters.ChangesAnswer{Cells: []letters.Changes{{Name: "a"}}, Skip: o.Skip + 1}, nil
	})
	if _, err := Preview(t.Context(), eachTwice(t, mux), Plan{Moves: []letters.Move{{Cell: cellops.IDOf("a")}}}); !errors.Is(err, rpc.ErrTooLong) {
		t.Errorf("got %v", err)
	}
}
