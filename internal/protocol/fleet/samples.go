package fleet

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// KeepSamples is rollout.keepSamples: how long a stored sample lasts. The zero value is as long as history.
type KeepSamples struct {
	Set bool          `json:"set"`
	For time.Duration `json:"for"`
}

const likeHistory = "history"

func (k KeepSamples) String() string {
	if !k.Set {
		return likeHistory
	}
	return k.For.String()
}

func parseKeepSamples(text string) (KeepSamples, error) {
	if strings.EqualFold(text, likeHistory) {
		return KeepSamples{}, nil
	}
	life, err := ParseDuration(text)
	if err != nil {
		return KeepSamples{}, fmt.Errorf("%q or %w", likeHistory, err)
	}
	return KeepSamples{Set: true, For: life}, nil
}

// SampleLife is how long a stored sample lasts. With zero, none is stored.
func (s Spec) SampleLife() time.Duration {
	if keep := s.Rollout.KeepSamples; keep.Set {
		return keep.For
	}
	return s.History
}

// Compares reports whether releases are to be compared with those that they replace.
func (p Policy) Compares() bool { return p.Rehearse > 0 && !p.NeverSeal }

// SealValue is Seal for a value's JSON.
func (v Vault) SealValue(fleetID, name string, value any) (Sealed, error) {
	text, err := json.Marshal(value)
	return v.Seal(fleetID, name, string(text)), err
}

// OpenValue undoes SealValue. Its error is an ErrSealed.
func (v Vault) OpenValue(fleetID, name string, sealed Sealed, into any) error {
	text, err := v.open(fleetID, name, sealed)
	if err == nil {
		err = json.Unmarshal([]byte(text), into)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSealed, err)
	}
	return nil
}
