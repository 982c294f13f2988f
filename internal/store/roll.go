package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/checked"
)

const (
	// A witness that has been silent for excusedAfter knows less than one that calls steadily, which is at most steadyGap apart.
	excusedAfter, steadyGap = 30 * time.Second, 5 * time.Second
	// lifeBits of a life are drawn. The others tell which loss had last been accepted.
	lifeBits = 44
)

// roll lists the witnesses that may know best how far this process has got. Its file is beside the data, so an older copy has the roll of its time.
type roll struct {
	// Witnesses has each one's controller, by the witness's own name. That is drawn for each new directory.
	Witnesses map[string]string `json:"witnesses"`
	// Accepted is the last wire.Acceptance.Loss.
	Accepted uint64 `json:"accepted,omitempty"`
}

func rollFile(dir string) string { return filepath.Join(dir, "witnesses.json") }

// readRoll returns an empty one if there is no file, as Sluice 0.5.0 kept none. For a damaged file it returns one that only a person can answer.
func readRoll(dir string) (roll, error) {
	r, err := checked.ReadFile[roll](rollFile(dir))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return roll{}, nil
	case errors.Is(err, checked.ErrDamaged):
		return roll{Witnesses: map[string]string{"": "those in the damaged " + rollFile(dir)}}, nil
	}
	return r, err
}

func (r roll) write(dir string) error { return checked.WriteFile(rollFile(dir), r, true) }

// with returns the roll that has a witness, in place of any earlier one of its controller.
func (r roll) with(witness, controller string) roll {
	r = r.without(func(other string) bool { return r.Witnesses[other] == controller })
	r.Witnesses[witness] = controller
	return r
}

func (r roll) without(gone func(witness string) bool) roll {
	kept := map[string]string{}
	for witness, controller := range r.Witnesses {
		if !gone(witness) {
			kept[witness] = controller
		}
	}
	r.Witnesses = kept
	return r
}

func (r roll) controllers() []string { return slices.Sorted(maps.Values(r.Witnesses)) }

// newLife draws one that shows which loss it follows. Clients of any version send it back with their position.
func (r roll) newLife() uint64 {
	return cmp.Or(r.Accepted, rand.Uint64())<<lifeBits | rand.Uint64()>>(64-lifeBits)
}

// disowns reports whether a position is from before the last loss that was accepted, or from after a later one that this copy lacks.
func (r roll) disowns(seen wire.Position) bool {
	return r.Accepted != 0 && seen.Life>>lifeBits != r.Accepted<<lifeBits>>lifeBits
}
