package compare

import (
	"net/url"
	"slices"
	"strings"
)

// compareCalls compares what the three runs would have sent to each endpoint that all of them called. No call gets an answer, so
// which further calls follow says nothing.
func (r Runs) compareCalls(o *Observation, root string, words Words) {
	w, done := walk{Observation: o, words: words}, map[string]bool{}
	for _, was := range r.Old.Calls {
		endpoint := was.endpoint()
		same := func(c Call) bool { return c.endpoint() == endpoint }
		now, again := slices.IndexFunc(r.New.Calls, same), slices.IndexFunc(r.Again.Calls, same)
		if now >= 0 && again >= 0 && !done[endpoint] {
			w.compare(root+".body", was.tree(), r.New.Calls[now].tree(), r.Again.Calls[again].tree())
		}
		done[endpoint] = true
	}
}

// endpoint leaves out the query, which may hold a key that has been rotated, and the segments that may be ids.
func (c Call) endpoint() string {
	address, _, _ := strings.Cut(c.URL, "?")
	const beforePath = 3
	segments := strings.Split(address, "/")
	for i := beforePath; i < len(segments); i++ {
		if strings.ContainsAny(segments[i], "0123456789") {
			segments[i] = hidden
		}
	}
	return c.Method + " " + strings.Join(segments, "/")
}

// tree is nil unless the body is JSON or a form.
func (c Call) tree() any {
	if tree, ok := parseDocument(c.Body); ok {
		return tree
	}
	form, err := url.ParseQuery(string(c.Body))
	if err != nil || !strings.HasPrefix(c.ContentType, "application/x-www-form-urlencoded") {
		return nil
	}
	tree := object{}
	for name, values := range form {
		tree[name] = strings.Join(values, "\n")
	}
	return tree
}

// Tasks compares three runs of the tasks that an event has started. Body has the result of the first that has one.
func (r Runs) Tasks(words Words) (o Observation) {
	r.compareCalls(&o, "tasks.call", words)
	if slices.ContainsFunc([]Outcome{r.Old, r.New, r.Again}, func(run Outcome) bool { return run.Skip != "" || run.ReachedOut || len(run.Calls) > 0 }) {
		return o
	}
	w := walk{Observation: &o, words: words}
	if agree(w, &place{step: "tasks"}, Status, r.Old.Ending, r.New.Ending, r.Again.Ending) {
		w.compare("tasks.result", payloadTree(r.Old.Body), payloadTree(r.New.Body), payloadTree(r.Again.Body))
	}
	return o
}
