package compare

import (
	"cmp"
	"slices"
)

// runOrderKind says how one kind of order for a durable run is compared. name and payload are the keys of those parts.
type runOrderKind struct {
	root, name, payload string
	count               func(Outcome) int
	list                func(Outcome) []RunOrder
}

var runOrderKinds = []runOrderKind{
	{"runs.started", "function", "input", func(o Outcome) int { return o.Runs.Started }, func(o Outcome) []RunOrder { return o.Started }},
	{"runs.signalled", "event", "payload", func(o Outcome) int { return o.Runs.Signalled }, func(o Outcome) []RunOrder { return o.Signalled }},
	{"runs.cancelled", "", "", func(o Outcome) int { return o.Runs.Cancelled }, func(o Outcome) []RunOrder { return o.Stopped }},
}

// areListed is false if an outcome has only a count of its orders.
func (kind runOrderKind) areListed(outcomes ...Outcome) bool {
	return !slices.ContainsFunc(outcomes, func(o Outcome) bool { return len(kind.list(o)) != kind.count(o) })
}

// tree keeps the order of those for one run.
func (kind runOrderKind) tree(o Outcome) []any {
	orders := slices.SortedStableFunc(slices.Values(kind.list(o)), func(a, b RunOrder) int { return cmp.Compare(a.ID, b.ID) })
	list := make([]any, len(orders))
	for i, order := range orders {
		parts := record{"id": order.ID}
		if kind.name != "" {
			parts[kind.name], parts[kind.payload] = order.Name, payloadTree(order.Payload)
		}
		list[i] = parts
	}
	return list
}
