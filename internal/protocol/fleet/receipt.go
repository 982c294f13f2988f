package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

const keptReceipts = 32

// Receipt says that a request was applied, and which release it made, if any.
type Receipt struct {
	Request string `json:"request"`
	Release int    `json:"release,omitempty"`
	// Newest is the release that was the newest afterwards.
	Newest int `json:"newest,omitempty"`
	// Unchanged says that the fleet was already as the request asked.
	Unchanged bool `json:"unchanged,omitempty"`
	// Queued says that it queued a deploy.
	Queued bool `json:"queued,omitempty"`
	// Event tells of the request. It is saved in the same swap as the change, and whichever controller leads copies
	// it to the fleet's events. It is nil if nothing changed, or if Sluice 0.2.0 saved the receipt.
	Event *Event `json:"event,omitempty"`
	// Changes names what a fleet file changed, for the answer to a repeat of the request.
	Changes []string `json:"changes,omitempty"`
}

const keyedPrefix = "sluice-key:"

// KeyedRequest is the id of every request that has an operator's key and this content.
func KeyedRequest(key string, content []any) string {
	text, _ := json.Marshal(content) // It would fail again when the request is sent.
	return fmt.Sprintf("%s%.12x:%.12x", keyedPrefix, sha256.Sum256([]byte(key)), sha256.Sum256(text))
}

// sameKey reports whether two ids come from KeyedRequest, with one key.
func sameKey(a, b string) bool {
	return strings.HasPrefix(a, keyedPrefix) && strings.HasPrefix(b, a[:strings.LastIndex(a, ":")+1])
}

// markOf is short, and the same for all requests with one key.
func markOf(request string) string {
	if strings.HasPrefix(request, keyedPrefix) {
		request = request[:strings.LastIndex(request, ":")]
	}
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(request)))
}

// spentWithPreview returns Spent for when f has been removed.
func (f Fleet) spentWithPreview() []string {
	spent := slices.Clone(f.Spent)
	for _, receipt := range f.Receipts {
		if f.Parent != "" {
			spent = append(spent, markOf(receipt.Request))
		}
	}
	return spent[max(len(spent)-keptReceipts, 0):]
}

// Once applies change unless the fleet has a receipt for the request. That makes
// a request safe to repeat when its answer, or that of its compare-and-swap, was lost.
// It refuses a key that comes again with other content: that may be a late retry, which must not undo later changes.
func (f Fleet) Once(request string, change func(Fleet) (Fleet, error)) (Fleet, error) {
	if _, done := f.Receipt(request); done {
		return f, nil
	}
	if i := slices.IndexFunc(f.Receipts, func(r Receipt) bool { return sameKey(request, r.Request) }); i >= 0 {
		return f, conflict("this key has been used for release %d of %s, with another program or other options: nothing has changed, and a new release needs a new key",
			f.Receipts[i].Newest, f.Name)
	}
	if f.Exists() && f.Deleted {
		return f, conflict("%s is being deleted", f.Name)
	}
	next, err := change(f)
	if err != nil {
		return f, err
	}
	if slices.Contains(f.Spent, markOf(request)) {
		return f, conflict("this command or its key has been used for %s, which was deleted or expired afterwards: nothing has changed, and a new preview needs a new key", next.Name)
	}
	receipt := Receipt{Request: request, Newest: next.Newest().Number, Unchanged: reflect.DeepEqual(next, f)}
	receipt.Queued = next.Queued != nil && next.Queued != f.Queued
	if next.Newest().Number != f.Newest().Number {
		receipt.Release = next.Newest().Number
	}
	next.Receipts = append(slices.Clone(next.Receipts[max(len(next.Receipts)-keptReceipts+1, 0):]), receipt)
	return next, nil
}

// Receipt looks up what a request did.
func (f Fleet) Receipt(request string) (Receipt, bool) {
	for _, receipt := range f.Receipts {
		if receipt.Request == request {
			return receipt, true
		}
	}
	return Receipt{}, false
}

// WithEvent returns f, in which the receipt that Once has just added has an event and any changes, unless its request changed nothing.
func (f Fleet) WithEvent(changes []string, describe func(Receipt) Event) Fleet {
	f.Receipts = slices.Clone(f.Receipts)
	if last := &f.Receipts[len(f.Receipts)-1]; !last.Unchanged {
		last.Changes = changes
		last.Event = new(describe(*last))
	}
	return f
}

// OrderEvents returns the events in the fleet's receipts, oldest first.
func (f Fleet) OrderEvents() (events []Event) {
	for _, receipt := range f.Receipts {
		if receipt.Event != nil {
			events = append(events, *receipt.Event)
		}
	}
	return events
}
