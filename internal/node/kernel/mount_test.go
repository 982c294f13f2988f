package kernel

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/link"
)

type anyWord struct{}

func (anyWord) BeginsPath(string) bool   { return true }
func (anyWord) Follows(int, string) bool { return true }

func TestASlashInAnIDDoesNotShiftARoutesName(t *testing.T) {
	var c Conduct
	c.Asked(&link.Request{Method: "GET", URI: "/rooms/a%2Fb/notes?page=2", Routed: true, Mount: "/rooms/{id}"}, "/rooms/a/b/notes", anyWord{})
	if got := c.call.RouteName(); got != "GET /rooms/{id}/notes" {
		t.Errorf("it is called %q", got)
	}
}
