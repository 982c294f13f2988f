package traffic

import (
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/check"
)

// fakeNotes is the notes app behind a gateway, with one flaw.
type fakeNotes struct {
	flaw string

	mu     sync.Mutex
	cells  map[string][]wireNote
	keys   map[string]uint32
	writes int
}

func (f *fakeNotes) post(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes++
	cell, key, flaw := r.PathValue("cell"), r.Header.Get("Idempotency-Key"), ""
	if f.writes%20 == 0 || f.flaw == "forgets keys" {
		flaw = f.flaw
	}
	seq, replayed := f.keys[key]
	if replayed && key != "" && flaw != "forgets keys" {
		w.Header().Del("Sluice-Release")
		w.Header().Set("Sluice-Replayed", "true")
	} else if seq = uint32(len(f.cells[cell]) + 1); flaw != "loses writes" {
		if flaw == "cuts texts" {
			body = body[:len(body)-1]
		}
		f.cells[cell], f.keys[key] = append(f.cells[cell], wireNote{seq, string(body)}), seq
	}
	switch flaw {
	case "drops answers":
		panic(http.ErrAbortHandler)
	case "refuses too late":
		w.Header().Set("Sluice-Error", "busy")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusServiceUnavailable)
	case "answers 502":
		w.Header().Del("Sluice-Release")
		w.WriteHeader(http.StatusBadGateway)
	default:
		w.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(w).Encode(map[string]uint32{"seq": seq})
	}
}

func (f *fakeNotes) notes(r *http.Request) (all []wireNote, after int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	after, _ = strconv.Atoi(r.FormValue("after"))
	return f.cells[r.PathValue("cell")], after
}

func (f *fakeNotes) get(w http.ResponseWriter, r *http.Request) {
	all, after := f.notes(r)
	limit, _ := strconv.Atoi(r.FormValue("limit"))
	_ = json.NewEncoder(w).Encode(map[string]any{"count": len(all), "notes": all[min(after, len(all)):min(after+limit, len(all))]})
}

func (f *fakeNotes) live(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	ctx := socket.CloseRead(r.Context())
	for _, sent := f.notes(r); sleep(ctx, time.Millisecond) && f.flaw != "closes sockets"; {
		for all, _ := f.notes(r); sent < len(all); sent++ {
			message, _ := json.Marshal(all[sent])
			_ = socket.Write(ctx, websocket.MessageText, message)
			if f.flaw == "repeats messages" {
				_ = socket.Write(ctx, websocket.MessageText, message)
			}
		}
	}
}

func serve(t *testing.T, flaw string) Target {
	f := &fakeNotes{flaw: flaw, cells: map[string][]wireNote{}, keys: map[string]uint32{}}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /{cell}/notes", f.post)
	mux.HandleFunc("GET /{cell}/notes", f.get)
	mux.HandleFunc("GET /{cell}/live", f.live)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Sluice-Node", "n1")
		w.Header().Set("Sluice-Release", "1")
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return Target{Gateways: []string{server.Listener.Addr().String()}, Host: "notes.localhost", Prefix: "c", Cells: 10}
}

func TestFlawsOfAServerReachTheVerdict(t *testing.T) {
	flaws := map[string]check.Rule{
		"none":             "",
		"drops answers":    "",
		"loses writes":     check.Lost,
		"cuts texts":       check.Phantom,
		"refuses too late": check.RefusedAppeared,
		"forgets keys":     check.AppliedTwice,
		"answers 502":      check.BadAnswer,
		"closes sockets":   check.SocketClosed,
		"repeats messages": check.SocketRepeated,
	}
	// This process has both ends of each connection, and each client keeps all that it has once needed.
	usual := inFlight
	inFlight = make(chan struct{}, cap(usual)/2/len(flaws))
	t.Cleanup(func() { inFlight = usual })
	for flaw, want := range flaws {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			c, sizes := NewClient(serve(t, flaw)), Sizes{{Every: 10, Bytes: 2 * bigNote}, {Every: 1, Bytes: 300}}
			defer c.Close()
			if err := c.Seed(t.Context(), sizes, 4); err != nil {
				t.Fatal(err)
			}
			load := Load{Rate: 1000, Writes: 0.8, Keyed: 0.5}
			if flaw != "loses writes" { // Subscribers would wait out their grace for a lost last note.
				load.SubscribeEvery = 5
			}
			stop, err := c.Start(t.Context(), load)
			if err != nil {
				t.Fatal(err)
			}
			for c.Tally().OK < 1000 {
				time.Sleep(10 * time.Millisecond)
			}
			stop()
			if err := c.ReadBack(t.Context(), sizes, 4); err != nil {
				t.Fatal(err)
			}
			verdict := check.Verify(c.Record())
			if want == "" && (verdict.Err() != nil || verdict.Messages == 0) || want != "" && verdict.Broken[want] == 0 {
				t.Fatalf("want %q, got %d messages and %v", want, verdict.Messages, verdict.Err())
			}
			if unknown := c.Tally().Unknown; (unknown > 0) != (flaw == "drops answers") {
				t.Fatalf("%d outcomes are unknown", unknown)
			}
		})
	}
}

func TestSharesCoverEachCellOnce(t *testing.T) {
	target := serve(t, "none")
	target.Cells, target.Shares = 300, 3
	seeded := map[uint32]int{}
	for target.Share = range target.Shares {
		c := NewClient(target)
		if err := c.Seed(t.Context(), nil, 4); err != nil {
			t.Fatal(err)
		}
		for _, op := range c.Record().Ops {
			seeded[op.Cell]++
		}
		if n := c.Tally().OK; n < 60 {
			t.Errorf("share %d has only %d cells", target.Share, n)
		}
		c.Close()
	}
	for cell := range uint32(target.Cells) {
		if seeded[cell] != 1 {
			t.Fatalf("cell %d was seeded %d times", cell, seeded[cell])
		}
	}
}

func TestZipfFollowsItsLaw(t *testing.T) {
	const ranks, draws = 1000, 1_000_000
	random, drawn, total := rand.New(rand.NewPCG(1, 2)), make([]float64, ranks), 0.0
	for range draws {
		drawn[zipf(random, ranks)]++
	}
	for rank := range ranks {
		total += math.Pow(float64(rank+1), -0.9)
	}
	for rank, got := range drawn {
		if want := draws * math.Pow(float64(rank+1), -0.9) / total; math.Abs(got-want) > 5*math.Sqrt(want) {
			t.Errorf("rank %d was drawn %.0f times, want about %.0f", rank, got, want)
		}
	}
}

func TestScheduleKeepsItsRateAndMovesItsHotSet(t *testing.T) {
	const rate, periods = 2000, 4
	s, writes, all := newSchedule(Load{Rate: rate, Writes: 0.25}, 10_050), 0.0, 0.0
	hottest := map[uint32]bool{}
	for period := range periods {
		hits, top := map[uint32]int{}, uint32(0)
		for a := s.next(); a.at < time.Duration(period+1)*hotPeriod; a = s.next() {
			if hits[a.cell]++; hits[a.cell] > hits[top] {
				top = a.cell
			}
			if all++; a.write {
				writes++
			}
		}
		if hottest[top] || top%OnePercent != 0 {
			t.Errorf("in period %d the hottest cell is %d, which was so before or has no subscriber", period, top)
		}
		hottest[top] = true
	}
	if got := all / (periods * hotPeriod.Seconds()); math.Abs(got/rate-1) > 0.02 || math.Abs(writes/all-0.25) > 0.01 {
		t.Errorf("%.0f requests a second, of which %.3f write", got, writes/all)
	}
}

func FuzzIdentify(f *testing.F) {
	f.Add(uint64(7), uint16(76), uint16(30), byte(1))
	f.Fuzz(func(t *testing.T, n uint64, extra, at uint16, flip byte) {
		id := check.WriteID(n | 1)
		whole := text(id, minText+int(extra))
		if got := identify(string(whole)); got != id {
			t.Fatalf("%q is taken for %x", whole, got)
		}
		i := int(at) % len(whole)
		if identify(string(whole[:i])) != check.Damaged {
			t.Fatalf("%q passes when cut at %d", whole, i)
		}
		if whole[i] ^= flip; flip != 0 && identify(string(whole)) != check.Damaged {
			t.Fatalf("%q passes although byte %d was changed", whole, i)
		}
	})
}
