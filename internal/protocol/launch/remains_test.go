package launch

import (
	"bytes"
	"testing"
)

func TestPackedRemainsAreShortAndLackWhatAPanicSaid(t *testing.T) {
	box := append(make([]byte, 100<<10), 7)
	packed := Remains{Box: box, Trace: []byte("panic: a secret\n\ngoroutine 7 [running]:\nmain.f(0x1)\n"), Killed: true}.Pack()
	got := packed.Unpack()
	if !bytes.Equal(got.Box, box) || string(got.Trace) != "\n\ngoroutine 7 [running]:\n\n" || !got.Killed || len(packed) > 1000 {
		t.Errorf("%d bytes gave a box of %d, the trace %q, and killed: %t", len(packed), len(got.Box), got.Trace, got.Killed)
	}
	for _, damaged := range []PackedRemains{"", "?", packed[:len(packed)/2]} {
		if got := damaged.Unpack(); got.Box != nil {
			t.Errorf("%q gave a box of %d bytes", damaged, len(got.Box))
		}
	}
}
