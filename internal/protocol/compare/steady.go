package compare

import "slices"

// leastHashes is how many a least keeps.
const leastHashes = 64

// least has the least hashes of some distinct values, in order. So each run chooses the same values, whatever the order of its rows.
type least []uint32

func leastOf(trees []any) (l least) {
	for _, tree := range trees {
		l.add(uint32(hashOf(tree)))
	}
	return l
}

func (l *least) add(hash uint32) {
	if at, found := slices.BinarySearch(*l, hash); !found && at < leastHashes {
		*l = slices.Insert((*l)[:min(len(*l), leastHashes-1)], at, hash)
	}
}

// lacks reports whether a value is known not to be among them.
func (l least) lacks(hash uint32) bool {
	at, found := slices.BinarySearch(l, hash)
	return !found && at < leastHashes
}

// missed counts the values that both others have, and l lacks.
func (l least) missed(a, b least) (count int) {
	for _, hash := range a {
		if slices.Contains(b, hash) && l.lacks(hash) {
			count++
		}
	}
	return count
}

// losesSteadyValues reports whether the new run lacks far more of what the other two share than an old run does.
// However many values vary, they are in one run alone, and count for none.
func losesSteadyValues(was, now, again least) bool {
	return isBeyondNoise(now.missed(was, again), was.missed(now, again)+again.missed(was, now))
}

func isBeyondNoise(changed, noisy int) bool { return changed > 2*noisy+8 }
