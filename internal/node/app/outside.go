package app

import (
	"errors"
	"time"
)

// ErrAgain is what a Runtime returns for an event that it has broken off through no fault of the event's, as when the
// process that ran it was stalled by another cell. The node undoes the event's work, and delivers it again within the same time limit.
var ErrAgain = errors.New("the event was broken off, and is to run again")

// ErrUnwanted is what a Runtime returns for a request whose handler has returned, but whose answer's body has not ended some time after its client left.
var ErrUnwanted = errors.New("the client has left before the answer's body ended")

// StalledError is ErrAgain for a task's transaction, which no other process can run. The node lets its cell go on, and delivers it again once Over is closed.
type StalledError struct{ Over <-chan struct{} }

func (StalledError) Error() string { return "other code keeps the task's process busy" }

// ErrProcessLost is what a Runtime returns for a task whose process has ended. The task then counts as lost, and not as failed.
var ErrProcessLost = errors.New("the process that ran the task has ended")

// ErrSeveralStatements refuses a script that Host.Query has not run.
var ErrSeveralStatements = errors.New("multiple statements in one call can have no rows and no arguments")

type harmlessError struct{ error }

func (e harmlessError) Unwrap() error { return e.error }

// Harmless marks the error of a statement that has left the cell as it was. It returns nil for nil.
func Harmless(err error) error {
	if err == nil {
		return nil
	}
	return harmlessError{err}
}

// IsHarmless reports whether Harmless has marked an error.
func IsHarmless(err error) bool { return errors.As(err, new(harmlessError)) }

// Rows is one run of a statement from Host.Query. It is not safe for concurrent use. The end of the event closes it.
type Rows interface {
	Columns() []string
	// Writes reports whether the statement may change the cell. It turns false if the statement ends or fails without having done so.
	Writes() bool
	// Read calls each with the next rows, until each returns false or the statement ends. A value is nil, or an int64,
	// float64, string or []byte. The slice is used again for the next row.
	Read(each func(row []any) (more bool)) (ended bool, err error)
	// Changes says, once the statement has ended, how many rows it changed, and which row was inserted last.
	Changes() (rows, lastRowID int64)
	Close() error
}

// Outside is a Runtime whose app runs in other processes than the node's.
type Outside interface {
	Runtime
	// Usage says what those processes use, which counts as the node's.
	Usage() Usage
	// Crowded reports whether enough events wait for those processes to keep them busy. It takes no lock.
	Crowded() bool
	// OnFault has tell called for each failure of the app's that no event has failed by.
	OnFault(tell func(Fault))
}

// Fault is a failure of the app's that no event has failed by.
type Fault struct {
	// Cell may be empty. Line has no users' data.
	Cell, Line string
	// LostWork says that some of the app's code has not done what it was to do, which counts as an error.
	LostWork bool
}

// Usage has the meaning of control.Usage.
type Usage struct {
	CPU                       time.Duration
	MemoryBytes, ProgramBytes int64
	Outgrown                  int
}
