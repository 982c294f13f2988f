package admin

// refuseOutdated refuses nothing, since every program that can run has protocol 6 or later.
func (s *server) refuseOutdated(string, bool, string) error { return nil }
