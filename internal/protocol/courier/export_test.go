package courier

import "time"

// Delay is how long a request that came just now would let older ones leave a node first.
func (c *Courier) Delay(node string) time.Duration {
	now := time.Now()
	return c.backlogs.delay(node, now, now)
}

// SeemSilent makes every node seem silent to polls while silent says so, although their links stay open.
func (c *Courier) SeemSilent(silent func() bool) {
	c.polls.silence = func(string) time.Duration {
		if silent() {
			return liveSilence
		}
		return 0
	}
}
