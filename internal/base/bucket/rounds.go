package bucket

// deleteInRounds sends again the keys that a round has failed to delete, for as long as that gets further.
// A caller could only repeat them all, and a large batch may then never be without a failure.
func deleteInRounds[Key any](keys []Key, round func([]Key) (failed []Key, _ error)) error {
	for {
		failed, err := round(keys)
		if len(failed) == 0 || len(failed) >= len(keys) {
			return err
		}
		keys = failed
	}
}
