package kernel

import "sluice.dev/sluice/internal/protocol/cellops"

func (k *Live) HasHeavyAhead(cell cellops.Info) bool { return k.heavy.isAhead(cell) }

// AssumeHeavy stands in for a migration that has taken long, which none does on a fake clock.
func (k *Live) AssumeHeavy(number int64) { k.heavy.from.Store(number) }
