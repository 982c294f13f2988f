package app

import "errors"

// Package sluice documents these.
var (
	ErrNoRun         = errors.New("the cell has no such run, or it has ended")
	ErrRunExists     = errors.New("the cell has a run of that id which has not ended")
	ErrRunPaused     = errors.New("the run does not go on in this call of its function")
	ErrWaitTimedOut  = errors.New("no signal came in time")
	ErrTaskCancelled = errors.New("the task was cancelled")
)

// StepError is the failure of a run's step or transaction, as its journal has it.
type StepError string

func (e StepError) Error() string { return string(e) }

// Mistake is the failure of a step that shows a bug in its code. The run's function may catch it. If it does not, the run is stuck.
type Mistake string

func (e Mistake) Error() string { return string(e) }

// RunFunction is the Closure of an OnRun event: the name of one of the app's runs.
type RunFunction string

// Name implements Closure.
func (f RunFunction) Name() string { return string(f) }
