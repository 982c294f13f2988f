package plan

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/migration"
)

func TestAForcedScriptEntersTheLedgerOnlyWithItsSchema(t *testing.T) {
	s, schemas := rolling(), []migration.Digest{7}
	s.Record.Releases[1].Forced, s.node("b0").Release = true, 1
	s.Record.Progress.Migrations = migration.Ledger{}.Admit(1, migration.List{Scripts: []migration.Digest{1}, Schemas: schemas, Tried: true})
	list := &s.node("b1").Report.Migrations.List
	list.Scripts = []migration.Digest{2}
	if d := s.plan(); s.stepped(d) {
		t.Errorf("before its schema is known, the plan is %q", s.outline(d))
	}
	list.Schemas, list.Tried = schemas, true
	if d := s.plan(); !s.stepped(d) || !d.Progress.Migrations.Covers(*list) || d.Progress.Migrations.DisplacedSince(1, 1) != 0 {
		t.Errorf("with the same schema, the plan is %q, because %q", s.outline(d), d.Reason)
	}
}
