package controller

// repairProtocol is the first in which nodes repair ranges, compare letters and move cells between fleets.
const repairProtocol = 7

// Outdated reports whether some of a fleet's cells are on a program from before repairProtocol. It knows of the nodes that Holders has returned.
func (c *Controller) Outdated(name string) (outdated bool, _ error) {
	r, err := c.runner(name)
	if err != nil {
		return false, err
	}
	r.note(func() {
		for _, n := range r.known.Nodes {
			outdated = outdated || len(n.Ranges) > 0 && !n.Gone() && n.Report != nil && n.Report.Protocol < repairProtocol
		}
	})
	return outdated, nil
}
