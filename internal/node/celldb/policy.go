package celldb

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// reservedPrefix starts the names of Sluice's own tables in a cell.
const (
	reservedPrefix = "_sluice"
	reservedNames  = "names that start with " + reservedPrefix + " are Sluice's own"
)

const managedPragma, dataVersion = "Sluice manages PRAGMA ", "data_version"

// policy decides, as a statement is compiled, what an app's SQL may do, and
// notes what it may leave behind in the connection.
type policy struct {
	// restricted is set while the app's SQL is compiled or run.
	restricted bool
	// compilesDataVersion is set while a statement of the app's that mentions that pragma is compiled. FTS5 compiles its own as the app's runs.
	compilesDataVersion bool
	// migrating is set while that SQL is a migration.
	migrating bool
	// times is the argument of the timesPragma, if that migration has one.
	times *timeForm
	// denied explains the last refusal.
	denied string
	// fills has the tables that the app's present call may insert into or update.
	fills []string
	// undoes says that what was compiled last has a ROLLBACK TO.
	undoes bool
	// sawDDL says that compiled statements may no longer fit the schema. The options in the cell's optionTables count as part of that.
	sawDDL       bool
	optionTables []string
	// appDDL says that the app's code has compiled such a statement, and madeVirtualTable that the session may have made one.
	appDDL, madeVirtualTable bool
	// wroteModel says that the session may have given a vector table a model.
	wroteModel bool
	// migration, if set, is told what a migration's statements do.
	migration *migrationWatch
	// namedUserVersion says that the app has compiled that pragma, which also taints the connection.
	namedUserVersion bool
	// tainted says that the connection may hold state of this cell, and must not serve another.
	tainted bool
}

// harmlessPragmas only read the cell, or last no longer than its transaction.
var harmlessPragmas = []string{
	"defer_foreign_keys", "foreign_key_check", "foreign_key_list", "index_info", "index_list", "index_xinfo",
	"integrity_check", "quick_check", "table_info", "table_list", "table_xinfo",
}

// readablePragmas are harmless without an argument.
var readablePragmas = []string{"foreign_keys", "freelist_count", "page_count", "page_size", "user_version"}

func (p *policy) authorize(action sqlite3.AuthorizerActionCode, first, second, schema, _ string) sqlite3.AuthorizerReturnCode {
	ddl := isDDL(action)
	// Safeguard: a virtual table's settings are part of its cell's layout.
	p.sawDDL = p.sawDDL || ddl || action == sqlite3.AUTH_INSERT && slices.Contains(p.optionTables, first)
	// FTS5 asks this to learn of other connections' writes. Each session gets a new answer, so it reads its list of segments again.
	// It names the schema. The plain form would only tell the app of other cells' transactions.
	if action == sqlite3.AUTH_PRAGMA && strings.EqualFold(first, dataVersion) {
		if schema != "" && p.compilesDataVersion {
			p.denied = managedPragma + dataVersion
			return sqlite3.AUTH_DENY
		}
		// Safeguard: FTS5 hears that the file has changed.
		if schema != "" {
			return sqlite3.AUTH_OK
		}
		return sqlite3.AUTH_IGNORE
	}
	if !p.restricted {
		return sqlite3.AUTH_OK
	}
	// The tables that ANALYZE makes hold none of the app's data.
	p.appDDL = p.appDDL || ddl && !strings.HasPrefix(first, "sqlite_stat")
	p.undoes = p.undoes || action == sqlite3.AUTH_SAVEPOINT && first == "ROLLBACK"
	if (action == sqlite3.AUTH_INSERT || action == sqlite3.AUTH_UPDATE) && !slices.Contains(p.fills, first) {
		p.fills = append(p.fills, first)
	}
	p.madeVirtualTable = p.madeVirtualTable || action == sqlite3.AUTH_CREATE_VTABLE
	p.wroteModel = p.wroteModel || writesModel(action, first)
	if p.migration != nil {
		p.migration.see(action, first, second)
	}
	if p.migrating && doneForMigrations(action, first) {
		return sqlite3.AUTH_IGNORE
	}
	if p.migrating && action == sqlite3.AUTH_PRAGMA && strings.EqualFold(first, timesPragma) {
		p.times = new(timeForm(strings.ToLower(second)))
		return sqlite3.AUTH_IGNORE
	}
	// Session.migrate turns this pragma off again.
	allowed := p.migrating && action == sqlite3.AUTH_PRAGMA && strings.EqualFold(first, "legacy_alter_table")
	if reason := refusal(action, first, second); reason != "" && !allowed {
		p.denied = reason
		return sqlite3.AUTH_DENY
	}
	p.namedUserVersion = p.namedUserVersion || action == sqlite3.AUTH_PRAGMA && strings.EqualFold(first, "user_version")
	// Making any TEMP object inserts into the temp schema's table.
	if action == sqlite3.AUTH_INSERT && schema == "temp" || action == sqlite3.AUTH_PRAGMA || action == sqlite3.AUTH_ANALYZE || trainsVectors(action, second) {
		p.tainted = true
	}
	return sqlite3.AUTH_OK
}

// doneForMigrations picks out what other tools put around a script: a migration is in a transaction, with keys off, as it is.
func doneForMigrations(action sqlite3.AuthorizerActionCode, name string) bool {
	return action == sqlite3.AUTH_TRANSACTION && name != "ROLLBACK" || action == sqlite3.AUTH_PRAGMA && strings.EqualFold(name, "foreign_keys")
}

func isDDL(action sqlite3.AuthorizerActionCode) bool {
	return action <= sqlite3.AUTH_DROP_VIEW && action != sqlite3.AUTH_DELETE ||
		action == sqlite3.AUTH_ALTER_TABLE || action == sqlite3.AUTH_CREATE_VTABLE || action == sqlite3.AUTH_DROP_VTABLE
}

// refusal says why an app may not do something, or nothing if it may.
func refusal(action sqlite3.AuthorizerActionCode, first, second string) string {
	switch {
	case action == sqlite3.AUTH_TRANSACTION:
		return "Sluice begins and ends the transaction; use a SAVEPOINT to undo a part of it"
	case action == sqlite3.AUTH_ATTACH || action == sqlite3.AUTH_DETACH:
		return "a cell has one database"
	case action == sqlite3.AUTH_FUNCTION && strings.EqualFold(second, vectorConfig):
		return noVectorConfig
	case action == sqlite3.AUTH_PRAGMA:
		name := strings.ToLower(first)
		if !slices.Contains(harmlessPragmas, name) && (second != "" || !slices.Contains(readablePragmas, name)) {
			return managedPragma + name
		}
	case action == sqlite3.AUTH_INSERT || action == sqlite3.AUTH_UPDATE || action == sqlite3.AUTH_DELETE:
		second = "" // A column may have any name.
		fallthrough
	case isDDL(action):
		if isReserved(first) || isReserved(second) {
			return reservedNames
		}
	}
	return ""
}

func isReserved(name string) bool {
	return len(name) >= len(reservedPrefix) && strings.EqualFold(name[:len(reservedPrefix)], reservedPrefix)
}
