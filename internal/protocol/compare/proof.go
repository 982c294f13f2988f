package compare

import "slices"

// Noise is of two kinds. A value that is drawn for each run cannot make one sample differ again and again. One that each process fixes,
// such as a hash with a random seed, can. Only the repeats of a noisy sample tell which kind a spot has.

// Streaks has the spots at which one sample has just differed.
type Streaks map[Spot]streak

// streak has the number of such runs in a row, and the last one's Count.oldValues.
type streak struct {
	runs      int
	oldValues uint64
}

// Mark takes the sample's next runs, and returns them with what they have proven.
func (s Streaks) Mark(seen Observation) Observation {
	seen.Counts = slices.Clone(seen.Counts)
	for at := range s {
		if !slices.ContainsFunc(seen.Counts, func(c Count) bool { return c.Spot == at && c.Differed > 0 }) {
			delete(s, at)
		}
	}
	for i, c := range seen.Counts {
		last := s[c.Spot]
		// Old processes that disagree, and each keep to their values, may share some of those by chance in every run.
		// Safeguard: choices that a process makes once are not steady values.
		if c.oldValues != 0 && c.oldValues == last.oldValues {
			seen.Counts[i], s[c.Spot] = Count{Spot: c.Spot, Noisy: 1}, streak{0, c.oldValues}
			continue
		}
		if s[c.Spot] = (streak{last.runs + c.Differed, c.oldValues}); s[c.Spot].runs == Repeats {
			seen.Counts[i].Proven = 1
		}
	}
	return seen
}

// InQuestion returns the spots of a route whose proof a seed might explain. A process that fails or calls out does so for a reason.
func (f Findings) InQuestion(route string) (spots []Spot) {
	for _, c := range f.of(route).Counts {
		if c.Proven > 0 && c.Fixed == 0 && c.Spot != status && c.Spot != letsIn && c.Spot != network {
			spots = append(spots, c.Spot)
		}
	}
	return spots
}

// NoisyAt returns those of some spots at which the two old runs disagree.
func (r Runs) NoisyAt(spots []Spot, words Words) (noisy []Spot) {
	if len(spots) == 0 {
		return nil
	}
	for _, c := range r.Compare(words).Counts {
		if c.Noisy > 0 && slices.Contains(spots, c.Spot) {
			noisy = append(noisy, c.Spot)
		}
	}
	return noisy
}

// StillAt returns those of some spots at which the old processes disagree in later runs of the sample, though each has done as before.
func (r Runs) StillAt(spots []Spot, later Runs, words Words) []Spot {
	varied := slices.Concat(
		Runs{r.Old, r.Old, later.Old, r.Served}.NoisyAt(spots, words),
		Runs{r.Again, r.Again, later.Again, r.Served}.NoisyAt(spots, words))
	return slices.DeleteFunc(later.NoisyAt(spots, words), func(at Spot) bool { return slices.Contains(varied, at) })
}

// NoteFixed counts a sample for which StillAt has held at some spots through all its repeats.
func (f Findings) NoteFixed(route string, spots []Spot) {
	for _, at := range spots {
		f.route(route).add(Count{Spot: at, Fixed: 1})
	}
}
