package compare

import "testing"

// showsAmidNoise reports whether a sample that differs in every run is found, after so many others were noisy at the same spot.
func showsAmidNoise(noisy int) bool {
	found := Findings{}
	for range noisy {
		found.Note("GET /", Observation{Compared: true, Counts: []Count{{Spot: status, Noisy: 1}}})
	}
	differs := Observation{Compared: true, Counts: []Count{{Spot: status, Differed: 1}}}
	streaks := Streaks{}
	for run, doubts := 1, found.Note("GET /", streaks.Mark(differs)); run < MostRuns && len(doubts) > 0; run++ {
		doubts = found.NoteRepeat("GET /", differs, streaks.Mark(differs), doubts)
	}
	return found.Differences() != nil
}

func TestTheNoiseOfOtherSamplesDoesNotHideOneThatAlwaysDiffers(t *testing.T) {
	for _, noisy := range []int{1, 40, 1000} {
		if !showsAmidNoise(noisy) {
			t.Errorf("%d noisy samples hide it", noisy)
		}
	}
}
