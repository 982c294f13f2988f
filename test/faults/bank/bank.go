// Package bank says, from an app's side alone, what restores and backups must do to cells that pay each other by mail.
// It knows nothing of how Sluice tells one commit from another.
package bank

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Kind is what an entry records.
type Kind string

// The kinds of entry.
const (
	// Note is a plain write.
	Note Kind = "note"
	// Promise is the start of a timer or task that will pay Peer.
	Promise Kind = "promise"
	// Sent and Got are the two ends of a letter.
	Sent Kind = "sent"
	Got  Kind = "got"
)

// Operator is the By of an entry that `sluice cell exec` made.
const Operator = "operator"

// Entry is a row of a cell's journal. The app changes no data without adding one.
type Entry struct {
	Kind Kind
	// ID is the client's name for the request that the entry stems from.
	ID string
	// Letter is drawn afresh each time that a payment is sent.
	Letter string
	Peer   string
	// By is the version of the app that made it.
	By string
}

// Books has the journals of some cells, oldest entry first. A cell that does not exist has none.
type Books map[string][]Entry

// Has reports whether a cell has an entry from a request.
func (b Books) Has(cell, id string) bool {
	return slices.ContainsFunc(b[cell], func(e Entry) bool { return e.ID == id && e.Kind != Got })
}

// Pair is a sender and a recipient.
type Pair struct{ From, To string }

func (b Books) letters() (sent, got map[Pair][]string) {
	sent, got = map[Pair][]string{}, map[Pair][]string{}
	for cell, entries := range b {
		for _, e := range entries {
			switch e.Kind {
			case Sent:
				sent[Pair{cell, e.Peer}] = append(sent[Pair{cell, e.Peer}], e.Letter)
			case Got:
				got[Pair{e.Peer, cell}] = append(got[Pair{e.Peer, cell}], e.Letter)
			}
		}
	}
	return sent, got
}

// Unbalanced counts the letters that only one end has. With none, the money adds up.
// It fails if a letter has arrived twice, or if those that both ends have are in another order.
func (b Books) Unbalanced() (map[Pair]int, error) {
	sent, got := b.letters()
	pairs := maps.Clone(sent)
	maps.Copy(pairs, got)
	odd := map[Pair]int{}
	var faults []error
	for pair := range pairs {
		left, arrived := shared(sent[pair], got[pair]), shared(got[pair], sent[pair])
		if n := len(sent[pair]) - len(left) + len(got[pair]) - len(arrived); n > 0 {
			odd[pair] = n
		}
		if distinct := slices.Compact(slices.Sorted(slices.Values(got[pair]))); len(distinct) != len(got[pair]) {
			faults = append(faults, fmt.Errorf("%s has had a letter from %s twice: %v", pair.To, pair.From, got[pair]))
		} else if !slices.Equal(left, arrived) {
			faults = append(faults, fmt.Errorf("%s sent %v, and %s got them as %v", pair.From, left, pair.To, arrived))
		}
	}
	return odd, errors.Join(faults...)
}

func shared(letters, others []string) []string {
	return slices.DeleteFunc(slices.Clone(letters), func(l string) bool { return !slices.Contains(others, l) })
}

// Settled fails unless each promise has been kept, no request has paid twice, and the letters that only one end has are exactly those listed.
func (b Books) Settled(listed map[Pair]int) error {
	odd, err := b.Unbalanced()
	if !maps.Equal(odd, listed) {
		err = errors.Join(err, fmt.Errorf("the letters that only one end has are %v, and those listed are %v", odd, listed))
	}
	for cell, entries := range b {
		count := map[Kind]map[string]int{Note: {}, Promise: {}, Sent: {}, Got: {}}
		for _, e := range entries {
			count[e.Kind][e.ID]++
		}
		for _, e := range entries {
			if e.Kind != Got && count[e.Kind][e.ID] > 1 {
				err = errors.Join(err, fmt.Errorf("%s has %+v more than once", cell, e))
			} else if e.Kind == Promise && count[Sent][e.ID] == 0 {
				err = errors.Join(err, fmt.Errorf("%s has not kept %+v", cell, e))
			}
		}
	}
	return err
}

// FirstBy returns the place of a version's first entry, or -1.
func FirstBy(entries []Entry, version string) int {
	return slices.IndexFunc(entries, func(e Entry) bool { return e.By == version })
}

// Keeps fails unless a journal still begins with some entries.
func Keeps(journal, entries []Entry) error {
	if len(journal) < len(entries) || !slices.Equal(journal[:len(entries)], entries) {
		return fmt.Errorf("it should begin with %+v, and is %+v", entries, journal)
	}
	return nil
}

// WentBack fails unless a journal is an earlier one cut at some place. Whatever follows the cut must be new: a letter that
// came again, a promise that was kept again, or a request that the earlier journal had not had.
func WentBack(journal, earlier []Entry, cut int) error {
	if err := Keeps(journal, earlier[:cut]); err != nil {
		return err
	}
	for _, e := range journal[cut:] {
		if e.Kind != Got && slices.Contains(earlier[cut:], e) {
			return fmt.Errorf("it still has %+v", e)
		}
	}
	return nil
}
