package compare

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

func (r Runs) compareWrites(o *Observation, words Words) {
	w := walk{Observation: o, words: words, unordered: true}
	each := func(root string, treeOf func(Outcome) any) {
		w.compare(root, treeOf(r.Old), treeOf(r.New), treeOf(r.Again))
	}
	lazyWholes := func(root string, listOf func(Outcome) lazyList) {
		w.compareWholes(root, [3]lazyList{listOf(r.Old), listOf(r.New), listOf(r.Again)})
	}
	wholes := func(root string, listOf func(Outcome) []any) {
		lazyWholes(root, func(run Outcome) lazyList {
			list := listOf(run)
			return lazyList{len(list), func(i int) any { return list[i] }}
		})
	}
	changed := map[string]Table{}
	for _, run := range []Outcome{r.New, r.Again, r.Old} {
		maps.Copy(changed, run.Tables)
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		root := "rows." + words.schemaName(name)
		if table, ok := r.New.Tables[name]; ok && table.Columns == nil {
			o.differs(Spot{root, Missing}, "", "")
			continue
		}
		if tables := [3]Table{r.Old.Tables[name], r.New.Tables[name], r.Again.Tables[name]}; slices.ContainsFunc(tables[:], Table.isCondensed) {
			w.compareDigests(root, tables)
		} else {
			each(root, func(run Outcome) any { return run.Tables[name].tree() })
			lazyWholes(root+".written", func(run Outcome) lazyList { return wholeRows(run.Tables[name].Columns, run.Tables[name].Written) })
			lazyWholes(root+".removed", func(run Outcome) lazyList { return wholeRows(run.Tables[name].Columns, run.Tables[name].Removed) })
		}
		for _, column := range r.New.Tables[name].Dropped {
			if !slices.Contains(r.Old.Tables[name].Dropped, column) {
				o.differs(Spot{root + "." + words.schemaName(column), Missing}, "", "")
			}
		}
	}
	each("timers.set", func(run Outcome) any { return timersTree(run.Timers) })
	each("timers.cancelled", func(run Outcome) any { return r.cancelledTree(run) })
	wholes("timers.set", func(run Outcome) []any { return wholeTimers(run.Timers) })
	each("tasks", func(run Outcome) any { return tally(run.Tasks) })
	each("sockets.closed", func(run Outcome) any { return tally(run.Closes) })
	each("cell.deleted", func(run Outcome) any { return run.DeletesCell })
	w.unordered = false
	each("mail", func(run Outcome) any { return lettersTree(run.Letters) })
	wholes("mail", func(run Outcome) []any { return lettersTree(run.Letters) })
	for _, kind := range runOrderKinds {
		if !kind.areListed(r.Old, r.New, r.Again) {
			each(kind.root, func(run Outcome) any { return tally(kind.count(run)) })
			continue
		}
		each(kind.root, func(run Outcome) any { return kind.tree(run) })
		wholes(kind.root, kind.tree)
	}
	each("feed", func(run Outcome) any { return payloadsTree(run.Entries) })
	wholes("feed", func(run Outcome) []any { return payloadsTree(run.Entries) })
	each("sockets.sent", func(run Outcome) any { return payloadsTree(run.Sent) })
	each("sockets.broadcast", func(run Outcome) any { return payloadsTree(run.Broadcast) })
}

func (t Table) tree() record {
	return record{"written": rowsTree(t.Columns, t.Written), "removed": rowsTree(t.Columns, t.Removed)}
}

// rowsTree sorts each column by itself. Rows have no order, and a random id must not decide which of them are compared.
func rowsTree(columns []string, rows [][]any) []any {
	list := make([]any, len(rows))
	for i := range list {
		list[i] = row{}
	}
	for at, name := range columns {
		values := make([]any, len(rows))
		for i, row := range rows {
			values[i] = valueTree(row[at])
		}
		for i, value := range sorted(values) {
			list[i].(row)[name] = value
		}
	}
	return list
}

func wholeRows(columns []string, rows [][]any) lazyList {
	return lazyList{len(rows), func(i int) any {
		whole := row{}
		for at, name := range columns {
			whole[name] = valueTree(rows[i][at])
		}
		return whole
	}}
}

func wholeTimers(timers []Timer) (list []any) {
	for _, t := range timers {
		list = append(list, record{"name": t.Name, "due": number(t.Due.UnixMilli()), "payload": payloadTree(t.Payload)})
	}
	return list
}

func number(n int64) json.Number { return json.Number(strconv.FormatInt(n, 10)) }

func valueTree(value any) any {
	switch v := value.(type) {
	case int64:
		return number(v)
	case float64:
		return json.Number(strconv.FormatFloat(max(-math.MaxFloat64, min(v, math.MaxFloat64)), 'g', -1, 64))
	case string:
		if tree, ok := parseDocument([]byte(v)); ok {
			return tree
		}
		return v
	case []byte:
		if tree, ok := parseDocument(v); ok {
			return tree
		}
		return blob(v)
	}
	return nil
}

// parseDocument takes only an object or a list, since an id may happen to read as a number.
func parseDocument(data []byte) (any, bool) {
	if start := bytes.TrimSpace(data); len(start) == 0 || start[0] != '{' && start[0] != '[' {
		return nil, false
	}
	return parseJSON(data)
}

func payloadTree(data []byte) any {
	if tree, ok := parseDocument(data); ok {
		return tree
	} else if utf8.Valid(data) {
		return string(data)
	}
	return blob(data)
}

func payloadsTree(payloads [][]byte) []any {
	list := make([]any, len(payloads))
	for i, data := range payloads {
		list[i] = payloadTree(data)
	}
	return list
}

// lettersTree keeps the order of each recipient's letters, which is all that is promised.
func lettersTree(letters []Letter) []any {
	letters = slices.SortedStableFunc(slices.Values(letters), func(a, b Letter) int { return cmp.Compare(a.To, b.To) })
	list := make([]any, len(letters))
	for i, letter := range letters {
		list[i] = record{"to": letter.To, "payload": payloadTree(letter.Payload)}
	}
	return list
}

// timersTree has the timers by their kinds, so that one of a new kind is no difference.
func timersTree(timers []Timer) object {
	tree := object{}
	for _, t := range timers {
		list, _ := tree[TimerKind(t.Name)].([]any)
		tree[TimerKind(t.Name)] = append(list, record{"due": number(t.Due.UnixMilli()), "payload": payloadTree(t.Payload)})
	}
	return tree
}

// cancelledTree counts a run's cancelled timers, for each kind that any run has cancelled. They were waiting already, so none is of a new kind.
func (r Runs) cancelledTree(run Outcome) object {
	tree := object{}
	for _, name := range slices.Concat(r.Old.Cancelled, r.New.Cancelled, r.Again.Cancelled) {
		tree[TimerKind(name)] = tally(0)
	}
	for _, name := range run.Cancelled {
		tree[TimerKind(name)] = tree[TimerKind(name)].(tally) + 1
	}
	return tree
}
