package sim

// These safeguards keep the invariants of wills, which journal/wills.md numbers.
func init() {
	const (
		plain, either = "TestAWillWritesNoPackAndSwapsNoLease", "TestAWillOutlivesEitherSide"
		advance       = "err := w.advance(w.ctx, func(s *State) { s.Will, s.Lent = will, lent })"
		despiteFreeze = advance + "\n\tif err != nil {\n\t\t_, err = (&Remains{node: w.node, state: w.state}).amend(w.ctx, w.store, func(s *State) { s.Will = will })\n\t}"
		makeWill      = "if willed, err := g.tryWill("
	)
	for m, test := range map[removal]string{
		{"a will that follows the heir's carrying", "!g.carriedBy(heir, holdings, estate)", "false"}:                                                                                   either,
		{"carrying in a fresh tail object", "needed.Exactly = true", "needed.Exactly = false"}:                                                                                         either,
		{"a carried tail that outlasts a trim", "return append(tail, h.tail...)", "if len(h.tail) > 0 && !h.legacy.heard {\n\t\treturn h.tail\n\t}\n\treturn append(tail, h.tail...)"}: either,
		{"a will or packs, never both", makeWill, "go g.settler.asGiver(heir, holdings, closed, false, func(*holding) {})\n\t\t\t" + makeWill}:                                         plain,
		{"a will only in an open record", advance, despiteFreeze}:                                                                                                                      either,
		{"a will that outlasts its log", "s.Addr = Sealed, next, Tails{}, next, \"\"", "s.Addr, s.Will = Sealed, next, Tails{}, next, \"\", nil"}:                                      plain,
		{"heeding the will in the frozen record", "log.Willed(current.Value)", "false"}:                                                                                                either,
		{"a grant that skips the carried slot", "to.Name != \"\"", "false"}:                                                                                                            either,
		{"shedding only what the position has passed", "!l.carried || granted.Value.LogFrom > lease.CarriedSlot", "true"}:                                                              plain,
		{"an heir whose own swap ends before its wait", "(!byWill || !l.granting)", "(byWill || true)"}:                                                                                either,
		{"the epoch in a will", "tenure.Epoch == l.Epoch", "tenure.Epoch <= l.Epoch && l.Wills < MostWills"}:                                                                           either,
		{"the floor in a will", "stored.Value = next", "next.Floor = stored.Value.Floor\n\tstored.Value = next"}:                                                                       plain,
		{"a will that resets the position", "= CarriedSlot,", "= stored.Value.LogFrom,"}:                                                                                               plain,
		{"streaming no tail that a will may lengthen at its start", "h.state == inheriting", "false"}:                                                                                  either,
		{"erasing the uploads of a giver that made a will", "l.stored.Revision+1", "0"}:                                                                                                "TestAnErasureReachesWhatAWillHasLeft",
	} {
		mutants, shortcuts[m.safeguard], scripted[m.safeguard] = append(mutants, m), test, test
	}
}
