package node

import "testing"

func TestMigrationsGoWrongWithoutEachSafeguard(t *testing.T) {
	const otherWaits, unordered = "TestASimpleMigrationSparesNoOtherWait", "TestAMigrationJobLeavesCellsAloneUnlessItIsOrdered"
	failWithout(t, []removal{
		{"a read waits for a migration of rows", "untouched && c.DB.SchemaOnly()", "untouched", "TestAReadWaitsForAMigrationThatMightNotBeRepeatedExactly"},
		{"a read waits for the cell that it makes", "!IsEmpty(v.Info())", "true", otherWaits},
		{"a write that migrates waits", "!c.DB.Wrote()", "true", otherWaits},
		{"a repeatable commit hides no earlier one", "c.neededBy", "0 * c.neededBy", otherWaits},
		{"a migration job leaves held cells alone", "m.holds.IsHeld(c.Cell)", "false", unordered},
		{"a late order starts no migration job", "cmp.Compare(order.Nonce, m.nonce)", "0", unordered},
		{"trying the states that moved untried", "departure.End(ctx, order.Moves)", "departure.End(ctx, nil)", "TestAStateThatMovesUntriedIsTriedByItsTaker"},
	})
}
