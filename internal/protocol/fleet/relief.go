package fleet

// ForRelief is the purpose of a step that takes ranges off overloaded nodes, to old nodes or new ones of the same release.
// Its cells move before their files, which the takers read on demand.
const ForRelief Purpose = "relief"

// Relieves reports whether a claim, which may be nil, is ForRelief.
func (c *Claim) Relieves() bool { return c != nil && c.Purpose == ForRelief }
