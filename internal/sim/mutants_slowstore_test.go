package sim

// These safeguards matter only when the store is slow, queues its calls, or fails some of them.
func init() {
	for m, test := range map[removal]string{
		{"patience that stretches with the store", "now-c.sent < patienceInTrips*g.latency(now)", "false"}:    "../base/bucket/TestNoCallIsRepeatedOnceAStoreIsKnownToBeSlow",
		{"repeating no call that stands in a queue", "return !overtaken &&", "return false && !overtaken &&"}: "../base/bucket/TestCallsThatStandInAQueueAreNotRepeated",
		{"a window for writes alone", "[]*window{&p.writes, &p.all}", "[]*window{&p.all}"}:                    "TestLostNodesCellsComeBackOnAStoreWithAQueue",
		{"a handoff that lets go while the store holds it up", "end(errHeldUp)", "return"}:                    "TestAHandoffThatMeetsAFailingRangeLetsTheOthersGoOn",
	} {
		mutants, shortcuts[m.safeguard] = append(mutants, m), test
	}
}
