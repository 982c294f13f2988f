package kernel

// A package above the kernel keeps what it knows of one call in a value of a type of its own, which the kernel does not look into.
// A call that uses no such package allocates nothing for this, and neither does a type of size zero, which serves as a flag.

// State returns the call's value of type T, which is made at the first use. The app may use a call from several
// goroutines, so T guards its own fields.
func State[T any](c *Call) *T {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := findState[T](c)
	if state == nil {
		state = new(T)
		c.states = append(c.states, state)
	}
	return state
}

// StateIfAny returns nil unless State has been called for T.
func StateIfAny[T any](c *Call) *T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return findState[T](c)
}

func findState[T any](c *Call) *T {
	for _, state := range c.states {
		if found, ok := state.(*T); ok {
			return found
		}
	}
	return nil
}
