package disk

import (
	"bytes"
	"errors"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestRewritingTheBodiesOfAStuckIndexLosesNothingMore(t *testing.T) {
	t.Parallel()
	l := newLayered(t)
	s := l.spoilt(t, map[byte]int{summarySpace: 400, mirrorSpace: 400})
	var lost []string
	for key := range l.objects {
		if _, _, err := get(s, key); errors.Is(err, ErrDamaged) {
			lost = append(lost, key)
			delete(l.objects, key)
		}
	}
	if len(lost) == 0 {
		t.Fatal("no entry is corrupt in both copies")
	}
	for range 5 {
		check(t, errors.Join(put(s, Write{Key: "log"}, make([]byte, blockBytes)), s.db.Flush()))
	}
	check(t, s.submit("", func(*group) error { return s.rewriteBodies() }))
	if used := testkit.Must(s.db.EstimateDiskUsage(tableSpans[0].Start, tableSpans[0].End)); used > 2*blockBytes {
		t.Errorf("the bodies take %d bytes", used)
	}
	l.objects["log"] = make([]byte, blockBytes)
	for key, want := range l.objects {
		if _, got, err := get(s, key); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes, %v", key, len(got), err)
		}
	}
	for _, key := range lost {
		if _, _, err := get(s, key); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s, whose entry is lost, gets %v", key, err)
		}
	}
}

func TestAStuckIndexTakesWritesHoweverManyTablesPileUp(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s := newLayered(t).spoilt(t, map[byte]int{summarySpace: 400, mirrorSpace: 400})
	for range 1010 {
		// The two keys span the damage, so that their table cannot be merged downwards.
		check(t, errors.Join(put(s, Write{Key: "!"}, nil), put(s, Write{Key: "~"}, nil), s.db.Flush()))
	}
	if layers := s.db.Metrics().Levels[0].Sublevels; layers <= 1000 {
		t.Errorf("only %d layers have piled up", layers)
	}
}

func TestH11AnEntryThatIsCorruptInBothCopiesIsLost(t *testing.T) {
	t.Parallel()
	l, lost := newLayered(t), 0
	s := l.spoilt(t, map[byte]int{summarySpace: 400, mirrorSpace: 400})
	for key := range l.objects {
		if _, _, err := get(s, key); errors.Is(err, ErrDamaged) {
			lost++
		} else {
			check(t, err)
		}
	}
	testkit.KnownIssue(t, lost > 0, "%d of %d objects cannot be read", lost, len(l.objects))
}
