package guest_test

import (
	"fmt"
	"testing"
)

func TestWhatAGuestPrintsNamesItsCellAndRequest(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		for _, cell := range []string{"a", "b"} {
			request := r.call(cell, "print", "two\nlines cell=forged")
			r.Expect(request, "200")
			about := fmt.Sprintf(" cell=%s request=%s", cell, request.Cause().Request)
			r.awaitOutput(`level=INFO msg="got two\nlines cell=forged { count: 1 }"` + about)
			r.awaitOutput(`level=WARN msg="a line of 100001 bytes was left out"` + about)
			r.awaitOutput(`level=ERROR msg="Error: no stock"` + about + ` stack="    at `)
			r.awaitOutput("msg=\"afterwards \ufffd\"" + about)
		}
	})
}
