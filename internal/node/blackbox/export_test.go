package blackbox

const StrikesLast = strikesLast

func WithStrikes(strikes uint64) Sighting { return Sighting{strikes: strikes} }

func (s Sighting) Strikes() uint64 { return s.strikes }
