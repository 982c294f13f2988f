package delivery

import "testing"

func TestALaterReleaseAnswersOnlyForItsFirstTries(t *testing.T) {
	for name, c := range map[string]struct {
		parcel                 Parcel
		sender, receiver, want int
	}{
		"a later release's letter":              {Parcel{}, 3, 1, 3},
		"a later release's inherited letter":    {Parcel{Inherited: true}, 3, 1, 0},
		"the same release's inherited letter":   {Parcel{Inherited: true}, 3, 3, 3},
		"an earlier release's letter":           {Parcel{}, 1, 3, 3},
		"an earlier release's inherited letter": {Parcel{Inherited: true}, 1, 3, 3},
		"one that was hastened":                 {Parcel{Inherited: true, Hastened: true}, 3, 3, 0},
	} {
		if got := Blame(c.parcel.header(c.sender), c.receiver); got != c.want {
			t.Errorf("%s counts for release %d, want %d", name, got, c.want)
		}
	}
}
