package restorer

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/testkit"
)

func TestARestoreOutlastsTheLossOfItsRecord(t *testing.T) {
	harms := map[string]func(s *stage, key string){
		"lost": func(s *stage, key string) { testkit.Must(0, s.store.Delete(s.t.Context(), key)) },
		"damaged": func(s *stage, key string) {
			testkit.Must(s.store.Put(s.t.Context(), key, []byte("garbage"), bucket.Condition{}))
		},
	}
	for how, harm := range harms {
		for _, key := range []string{recordKey, copyKey} {
			for _, then := range []string{"nothing", "a backup", "a new leader"} {
				t.Run(fmt.Sprint(key, " is ", how, " before ", then), func(t *testing.T) {
					t.Parallel()
					s := newStage(t)
					r := s.lead(1)
					id := s.begin(r)
					switch harm(s, key); then {
					case "a backup":
						if mark, err := r.Mark(t.Context()); err != nil || mark.UnderWay == "" || mark.Damaged {
							t.Errorf("the backup is told %+v, %v", mark, err)
						}
					case "a new leader":
						r.Close()
						s.work.Wait()
						r = s.lead(2)
					}
					s.locked(func() { s.stalled = false })
					if status := s.await(r, id, "1 cells restored"); !status.Complete() {
						t.Fatalf("it ended as %v", status)
					}

					r.Close()
					s.work.Wait()
					harm(s, recordKey)
					s.locked(func() { s.stalled = true })
					s.await(s.lead(3), id, "1 cells restored")
				})
			}
		}
	}
}

// A controller of 0.4.0 keeps no copy.
func TestACopyThatLacksARestoreIsNotPutBack(t *testing.T) {
	s := newStage(t)
	first := s.lead(1)
	s.begin(first)
	first.Close()
	s.work.Wait()
	s.locked(func() { s.lastRestore++ })
	testkit.Must(0, s.store.Delete(t.Context(), recordKey))
	if list, err := s.lead(2).List(t.Context()); len(list) > 0 || err != nil {
		t.Errorf("got %v, %v", list, err)
	}
}
