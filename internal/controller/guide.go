package controller

import (
	"sluice.dev/sluice/internal/controller/diagnose"
)

// Guide returns the address of a node with the most of the migrations that cells may have, or none.
// A node of an earlier release asks it what an imported file must have.
func (c *Controller) Guide(name string) (addr string, _ error) {
	r, err := c.runner(name)
	if err != nil || r.policy.Confined {
		return "", err
	}
	r.note(func() {
		if n := r.newestSchema(1, func(*diagnose.Node) bool { return true }); n != nil {
			addr = n.Addr
		}
	})
	return addr, nil
}
