package fleet

// DryRun is how far the rehearsal of a program has come that is not to be released.
type DryRun struct {
	// Done means that it has ended, and its nodes are gone. Until then, Reason says what it waits for.
	Done   bool   `json:"done"`
	Reason string `json:"reason,omitempty"`
	// Verdict says why a release of the program would be judged bad, if it would. The rehearsal ends there.
	Verdict string `json:"verdict,omitempty"`
	Rehearsal
	// Comparison is set once the program has been compared with the release that serves. Differs says that a release of it would wait for a person.
	Comparison *Comparison `json:"comparison,omitempty"`
	Differs    bool        `json:"differs,omitempty"`
	// Report is the ID of the Report on the comparison, once the dry run is done, unless it has a verdict.
	Report string `json:"report,omitempty"`
}

// Rehearsal counts what has been tried on copies of cells.
type Rehearsal struct {
	// Cells counts those that were migrated and checked. It is zero if the program adds no migration and has no Check.
	Cells Trials `json:"cells"`
	// Routes counts the requests, in order of route.
	Routes []RouteTrials `json:"routes"`
}

// Changed names the routes on which most answers were not those that clients got. That is no verdict: a release may mean it.
func (r Rehearsal) Changed() (routes []string) {
	const fewest = 5
	for _, route := range r.Routes {
		if route.Tried >= fewest && 2*route.Differed > route.Tried {
			routes = append(routes, route.Route)
		}
	}
	return routes
}

// Trials counts runs on copies of cells.
type Trials struct {
	Tried int `json:"tried"`
	// Alike counts the cells among them that needed no trial of their own, since one with the same schema had passed.
	Alike int `json:"alike,omitempty"`
	// Unchecked counts further ones that App.Check has not seen: no disk has all of them, and they were not in its sample of such cells.
	Unchecked int `json:"unchecked,omitempty"`
	// Failed counts those that fail on the new program only, and Excused those that fail on the old too, or by chance.
	Failed  int `json:"failed"`
	Excused int `json:"excused"`
	// Differed counts successes with another status or body than the client got.
	Differed int `json:"differed"`
}

// RouteTrials counts those of one route.
type RouteTrials struct {
	Route string `json:"route"`
	Trials
}
