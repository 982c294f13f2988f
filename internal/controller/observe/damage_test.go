package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestDamageThatAnOlderNodeHasReportedIsNoNewsFromItsNextHolder(t *testing.T) {
	first := time.Unix(1e9, 0)
	o := &Fleet{Moment: Moment{Wall: first}}
	old := control.Storage{Damage: "packs/b9/04-7689 is missing", Restoring: 3}
	if o.dateDamage(&Node{}, &old); !old.DamageMet.Equal(first) || old.Restoring > 0 {
		t.Errorf("its own report says %+v", old)
	}
	o.Wall = first.Add(time.Hour)
	for _, c := range []struct {
		damage    string
		met, want time.Time
	}{
		{"packs/b9/04-7689 is missing", time.Time{}, first},
		{"range b9: packs/b9/04-7689 is missing", o.Wall, first},
		{"packs/b9/05-1234 is missing", time.Time{}, o.Wall},
		{"range b8: packs/b8/04-7689 is missing", o.Wall, o.Wall},
	} {
		s := control.Storage{Damage: c.damage, DamageMet: c.met}
		if o.dateDamage(&Node{}, &s); !s.DamageMet.Equal(c.want) {
			t.Errorf("%q is dated %v", c.damage, s.DamageMet)
		}
	}
}
