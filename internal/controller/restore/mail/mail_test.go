package mail

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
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

// The senders take several answers, and each range is ordered twice. A node of 0.5.0 lacks the round, and so does a preview.
func TestEachSenderOfADamagedCellIsSettledWithOnce(t *testing.T) {
	const senders, perAnswer = 100, 7
	hub := letters.Changes{Cell: cellops.IDOf("hub"), Name: "hub", Hidden: true, Until: 1234}
	mux, owed := http.NewServeMux(), map[cellops.CellID]letters.Spans{}
	var mu sync.Mutex
	rpc.Handle(mux, letters.ChangesPath, func(context.Context, letters.ChangesOrder) (letters.ChangesAnswer, error) {
		return letters.ChangesAnswer{Cells: []letters.Changes{hub}, Done: 1}, nil
	})
	rpc.Handle(mux, letters.HadPath, func(_ context.Context, o letters.HadOrder) ([]letters.HadAnswer, error) {
		return make([]letters.HadAnswer, len(o.Questions)), nil
	})
	rpc.Handle(mux, letters.SettlePath, func(_ context.Context, o letters.SettleOrder) ([]letters.Break, error) {
		mu.Lock()
		defer mu.Unlock()
		for _, p := range o.Pairs {
			owed[p.From.Cell] = p.Recipient.Lost
		}
		return nil, nil
	})
	each, plan := eachTwice(t, mux), Plan{Moves: []letters.Move{{Cell: hub.Cell}}}
	expect := func(what string, breaks []letters.Break, err error, want int) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil || len(breaks) != 1 || breaks[0].Kind != letters.Unknown || len(owed) != want {
			t.Fatalf("%s: %d senders owe letters, and the result is %v, %v", what, len(owed), breaks, err)
		}
	}
	breaks, _, err := Settle(t.Context(), each, 3, plan)
	expect("without the round", breaks, err, 0)

	sent := letters.Spans{{Origin: letters.NewOrigin(), First: 2, Last: 3}}
	rpc.Handle(mux, letters.SendersPath, func(_ context.Context, o letters.SendersOrder) (answer letters.SendersAnswer, _ error) {
		if len(o.Recipients) != 1 || o.Recipients[0] != (letters.End{Cell: hub.Cell, Until: hub.Until}) {
			return answer, fmt.Errorf("the recipients are %v", o.Recipients)
		}
		for i := 0; i < senders && answer.Next == ""; i++ {
			if name := fmt.Sprintf("%03d", i); name > o.After && o.Range.Contains(keyspace.HashOf(name)) {
				if answer.Sent = append(answer.Sent, letters.SentSince{From: cellops.IDOf(name), To: hub.Cell, Letters: sent}); len(answer.Sent) == perAnswer {
					answer.Next = name
				}
			}
		}
		return answer, nil
	})
	breaks, err = Preview(t.Context(), each, plan)
	expect("in a preview", breaks, err, 0)
	breaks, _, err = Settle(t.Context(), each, 3, plan)
	expect("with the round", breaks, err, senders)
	for from, lost := range owed {
		if !slices.Equal(lost, sent) {
			t.Errorf("%v owes %v", from, lost)
		}
	}
}
