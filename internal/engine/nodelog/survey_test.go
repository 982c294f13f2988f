package nodelog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

func cappedStore(t *testing.T, keys int, key func(int) string, data string) record.Store {
	objects := bucket.NewMemory()
	for i := range keys {
		if _, err := objects.Put(t.Context(), key(i), []byte(data), bucket.Condition{}); err != nil {
			t.Fatal(err)
		}
	}
	return record.Store{Bucket: bucket.Capped(objects, bucket.Cap{Keys: 5000}), Clock: clock.System()}
}

func TestASurveySeesPastTheCapOnListings(t *testing.T) {
	s := cappedStore(t, 12_000, func(i int) string { return SlotKey(fmt.Sprint("lost", i), 3) }, seal)
	for _, key := range []string{SlotKey("stray", 9), TailKey("tailed", 0), SlotKey("lost7", 2)} {
		if _, err := s.Bucket.Put(t.Context(), key, []byte("no seal at all"), bucket.Condition{}); err != nil {
			t.Fatal(err)
		}
	}
	own, err := SurveyOwn(t.Context(), s)
	preview, previewErr := SurveyPreview(t.Context(), s)
	if got := slices.Sorted(maps.Keys(own)); err != nil || previewErr != nil || !maps.Equal(own, preview) || !slices.Equal(got, []string{"lost7", "stray", "tailed"}) {
		t.Errorf("the logs are %v (%v), and in a preview %v (%v)", got, err, preview, previewErr)
	}

	busy := cappedStore(t, 1000*20, func(i int) string { return SlotKey(fmt.Sprint("n", i%1000), uint64(i)) }, "a batch of commits")
	if logs, err := SurveyOwn(t.Context(), busy); err != nil || len(logs) != 1000 {
		t.Errorf("%d of 1,000 logs are found: %v", len(logs), err)
	}
}

func TestAPreviewCannotMakeItsSurveyEndless(t *testing.T) {
	for name, s := range map[string]record.Store{
		"logs": cappedStore(t, mostPreviewLogs+1, func(i int) string { return SlotKey(fmt.Sprint("n", i), 0) }, "a batch of commits"),
		"keys": cappedStore(t, mostPreviewKeys+1, func(i int) string { return SlotKey("n", uint64(i)) }, seal),
	} {
		if logs, err := SurveyPreview(t.Context(), s); !errors.Is(err, bucket.ErrTooLarge) || logs != nil {
			t.Errorf("with too many %s, it found %d logs and ended with %v", name, len(logs), err)
		}
	}
}
