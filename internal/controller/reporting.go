package controller

// Reporting returns the nodes of a fleet that have not been given up, and have said which ranges they hold.
func (c *Controller) Reporting(name string) (nodes []string, _ error) {
	r, err := c.runner(name)
	if err != nil {
		return nil, err
	}
	r.note(func() {
		for _, n := range r.known.Nodes {
			if !n.Gone() && n.Report != nil {
				nodes = append(nodes, n.Name)
			}
		}
	})
	return nodes, nil
}
