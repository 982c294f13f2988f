package request_test

import (
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

const (
	uploadPieces = 7
	// slowestUpload is how long a gateway waits for so many pieces and a byte.
	slowestUpload = (uploadPieces + 1) * link.PieceTime
)

func upload(w *World, path, key string) *link.Request {
	r := Keyed(w.Request("a", path), key)
	r.Body = make([]byte, uploadPieces*link.PieceBytes+1)
	return r
}

func TestAWritesKeyOutlastsTheSlowestUploadOfItsRepeat(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		time.Sleep(10*time.Minute + slowestUpload)
		w.Expect(w.Request("a", "/"), "200 n=2.") // A write is when expired answers are dropped.
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		time.Sleep(time.Minute)
		w.Expect(upload(w, "/", "k"), "200 n=3.")
	})
}

func TestAnUploadWithoutEffectKeepsItsKeyNoLonger(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(upload(w, "/read", "k"), "200 n=1.")
		w.Expect(upload(w, "/", "k"), "422 ")
		time.Sleep(reply.KeyLifetime + 5*time.Second)
		w.Expect(upload(w, "/", "k"), "200 n=2.")
	})
}

// Over HTTP/2 a connection's bodies keep the pace together, so each of three may take three times as long.
func TestDATA60ARepeatThatSharesASlowConnectionIsSavedOnce(t *testing.T) {
	var got string
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		time.Sleep(5*time.Minute + 3*slowestUpload)
		got = Describe(<-w.Attempt(upload(w, "/", "k")))
	})
	testkit.KnownIssue(t, got == "200 n=2.", "the repeat got %q", got)
}
