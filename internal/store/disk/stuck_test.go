package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestAnIndexThatCannotBeMendedStillFreesDeletedBodies(t *testing.T) {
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
	var keys []string
	var writers sync.WaitGroup
	for i := range 2 * slackBytes / blockBytes {
		key := fmt.Sprint("log/", i)
		keys = append(keys, key)
		writers.Go(func() { testkit.Must(0, put(s, Write{Key: key}, make([]byte, blockBytes))) })
	}
	writers.Wait()
	check(t, errors.Join(s.db.Flush(), s.Delete("", keys...)))
	testkit.Eventually(t, "the tables are small", func() bool {
		var used int64
		for _, table := range testkit.Must(filepath.Glob(filepath.Join(s.mender.dir, "index", "*.sst"))) {
			if info, err := os.Stat(table); err == nil {
				used += info.Size()
			}
		}
		return used < slackBytes+1<<20
	})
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
