package seeds

import (
	"encoding/binary"

	"sluice.dev/sluice/internal/protocol/migration"
)

// atUserVersion is where an SQLite file's header has the number in which a cell counts its migrations.
const atUserVersion = 60

// CheckMigrated fails unless a scrubbed file has had just the seed's migrations. A node migrates its copy only as far as its own program goes,
// and never back. With any other schema, data can lie where the script does not look, and a preview's migration can bring it from there.
func CheckMigrated(file []byte, want migration.Applied) error {
	if len(file) < atUserVersion+4 {
		return conflict("its copy is no database")
	}
	switch had := int(binary.BigEndian.Uint32(file[atUserVersion:])); {
	case had < want.Count:
		return conflict("it was scrubbed after %d of the fleet's %d migrations, as a cell of a held group is, so the script may have missed data", had, want.Count)
	case had > want.Count:
		return conflict("it has had %d migrations, and the fleet's program has %d, as after a rollback, so the script may have missed data", had, want.Count)
	}
	return nil
}
