package kernel

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/vocabulary"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Program is the app as one node runs it. It does not change once a kernel has it.
type Program struct {
	App     app.Manifest
	Runtime app.Runtime
	// Unended has those of the app's migrations that must not run on data from elsewhere.
	Unended migration.Unended
	// Vocabulary has the words that may be shown of what users have sent.
	Vocabulary *vocabulary.Vocabulary
	// Name is the node's.
	Name   string
	Limits launch.Limits
	// Confined says that the node can reach no other.
	Confined bool
	Pool     *celldb.Pool
	// Calendar is the engine's. What is compared with commits' stamps goes by its Now, and timers and wake times by its ForTimers.
	Calendar *clock.Calendar
	// Stamp says who the node is now. A call's answers carry [Call.Stamp] instead.
	Stamp func() reply.Stamp
	// FindPurged, unless nil, is for [Call.Purged]. It is set before the first transaction.
	FindPurged func(c *Call, stem []byte) ([]answerdb.Answer, error)
}

// NewProgram returns a program that lacks only its Stamp, and the list of its migrations. The caller closes its Pool.
func NewProgram(runtime app.Runtime, config launch.Config, calendar *clock.Calendar) (*Program, migration.List, error) {
	manifest := runtime.Manifest()
	scripts, list, err := migration.Read(manifest.Migrations)
	if err != nil {
		return nil, list, err
	}
	manifest.Migrations = scripts
	list.LeavesTimes = manifest.BindsTimes && !config.FixedTimes && !migration.ChoosesTimes(scripts)
	limits := config.Limits
	pool, err := celldb.NewPool(celldb.Limits{
		CellBytes: limits.CellBytes,
		// SQLite may hold a body four times: bound, in a record, in the journal and read back.
		MemoryBytes: min(max(64<<20+4*limits.BodyBytes, limits.MemoryBytes/4), 2<<30),
		IdleBytes:   limits.MemoryBytes / 32,
		FixedTimes:  config.FixedTimes,
	}, cellfile.Catalog)
	if err != nil {
		return nil, list, err
	}
	pool.Calendar = calendar
	return &Program{
		App: manifest, Runtime: runtime, Unended: list.Unended, Vocabulary: vocabulary.OfNode(config.Dir),
		Name: config.Node.Name, Limits: limits, Confined: config.Confined, Pool: pool, Calendar: calendar,
	}, list, nil
}

// HandlerTime is how long the app may take over one event.
func (p *Program) HandlerTime() time.Duration {
	return time.Duration(p.Limits.HandlerMillis) * time.Millisecond
}
