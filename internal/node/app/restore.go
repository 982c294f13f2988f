package app

// RestoreCause says what has replaced a cell's content.
type RestoreCause = string

// The causes. They are stored, and guests get them as they are.
const (
	FromHistory RestoreCause = "restore"
	FromBackup  RestoreCause = "backup"
	FromImport  RestoreCause = "import"
)
