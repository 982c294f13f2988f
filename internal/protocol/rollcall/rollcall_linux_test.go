package rollcall

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAnswersSurviveJSON(t *testing.T) {
	sent := Answers{{Nonce: 7, Release: 2, RangesVersion: 3, LogLag: 4, LeaseLag: 5, Faults: [2]uint64{6, 7}, Troubled: true}, {}}
	var got Answers
	if err := json.Unmarshal(testkit.Must(json.Marshal(sent)), &got); err != nil || !slices.Equal(got, sent) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, garbled := range []string{`"AAAA"`, `"?"`} {
		if json.Unmarshal([]byte(garbled), &got) == nil {
			t.Errorf("%s was read", garbled)
		}
	}
}

func TestALateAnswerIsNotTakenForTheNextCalls(t *testing.T) {
	dir, wake := t.TempDir(), make(chan struct{})
	lines := map[string]*Line{"late": {}, "refusing": {}, "absent": {}}
	call := func(nonce uint64, patience time.Duration, nodes ...string) Answers {
		return Take(Question{Nonce: nonce}, nodes, func(node string, q Question) func() Answer {
			return lines[node].Ask(filepath.Join(dir, node), q, time.Now().Add(patience))
		})
	}
	for _, name := range []string{"late", "refusing"} {
		t.Cleanup(lines[name].Close)
		go func() {
			_ = Serve(t.Context(), filepath.Join(dir, name), func(q Question) (Answer, error) {
				if q.Nonce == 2 {
					<-wake
				} else if q.Nonce > 2 && name == "refusing" {
					return Answer{Nonce: q.Nonce}, errors.New("the leader is deposed")
				}
				return Answer{Nonce: q.Nonce}, nil
			})
		}()
		for call(1, time.Minute, name)[0].Nonce != 1 {
			time.Sleep(time.Millisecond)
		}
	}
	if got := call(2, Patience, "late"); !slices.Equal(got, Answers{{}}) {
		t.Errorf("a node that is held up answers %v", got)
	}
	close(wake)
	if got := call(3, time.Minute, "absent", "late", "refusing"); !slices.Equal(got, Answers{{}, {Nonce: 3}, {}}) {
		t.Errorf("the next call has the answers %v", got)
	}
}
