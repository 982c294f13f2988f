package admin

import (
	"fmt"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAProgramOfProtocol6IsNotAskedToRepair(t *testing.T) {
	w := newWorld(t)
	w.edit(func() { w.holders = map[keyspace.Range]lease.Node{keyspace.Root: {Name: "n"}} })
	w.outdated.Store(true)
	if _, err := SurveyDamage.Call(t.Context(), w.client, Ref{"notes"}); !strings.Contains(fmt.Sprint(err), "which cannot repair") {
		t.Errorf("got %v", err)
	}
}
