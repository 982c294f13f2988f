// Package replay runs the samples that `rollout diff --save` has written on a person's own build of the app.
//
// The old release is not needed, since each sample has its results. The app runs as it does in a comparison, in a sealed process.
package replay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/protocol/samples"
)

// Sample is one that has been saved. Name is its folder's.
type Sample struct {
	Name    string
	example samples.Example
	replay  samples.Replay
	trial   sealed.Trial
}

// Read returns the samples in a folder, in the order of their numbers. The folder may also be that of one sample.
func Read(dir string) (all []Sample, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	folders := []string{dir}
	for _, e := range entries {
		folders = append(folders, filepath.Join(dir, e.Name()))
	}
	for _, folder := range folders {
		if _, err := os.Stat(filepath.Join(folder, samples.ExampleFile)); err != nil {
			continue
		}
		s, err := readSample(folder)
		if err != nil {
			return nil, fmt.Errorf("the sample in %s cannot be read: %w", folder, err)
		}
		all = append(all, s)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no sample: `sluice rollout diff FLEET --save DIR` writes them", dir)
	}
	slices.SortStableFunc(all, func(a, b Sample) int { return cmp.Compare(len(a.Name), len(b.Name)) })
	return all, nil
}

func readSample(dir string) (s Sample, err error) {
	var files [3][]byte
	for i, name := range [...]string{samples.ExampleFile, samples.ReplayFile, samples.CellFile} {
		if files[i], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return s, err
		}
	}
	if err := json.Unmarshal(files[0], &s.example); err != nil {
		return s, err
	} else if len(s.example.Differences) == 0 {
		return s, errors.New("it names no difference")
	}
	if s.replay, err = samples.DecodeReplay(files[1]); err != nil {
		return s, err
	}
	err = gob.NewDecoder(bytes.NewReader(s.replay.Trial)).Decode(&s.trial)
	s.Name, s.trial.File = filepath.Base(dir), files[2]
	return s, err
}

// Options describe a run.
type Options struct {
	Program program.Program
	// File has the app's settings and limits.
	File fleet.File
	// Inspect waits for a debugger, and lifts the limits on time.
	Inspect bool
	// Log takes what the app prints, and what the person is to do.
	Log *os.File
}

// Run leaves no process and no file behind. A sample that ends the app's process is followed by a new process.
func Run(ctx context.Context, o Options, all []Sample) (results []Result, err error) {
	home, err := os.MkdirTemp("", "sluice-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(home)
	if err := saveProgram(o.Program, home); err != nil {
		return nil, err
	}
	for len(results) < len(all) && err == nil {
		var more []Result
		more, err = runSome(ctx, o, home, all[len(results):])
		results = append(results, more...)
	}
	return results, err
}

// runSome runs samples in one process, for as long as that lasts.
func runSome(ctx context.Context, o Options, home string, all []Sample) (results []Result, _ error) {
	app, err := start(ctx, o, home, all[0].replay.FixedTimes)
	if err != nil {
		return nil, err
	}
	defer app.end()
	for _, s := range all {
		if s.trial.Task == sealed.Admit && sealed.IsRead(s.trial.Request) {
			_ = app.Prime(ctx, s.trial.Request) // If App.Admit then lacks its keys, the sample's own run says so.
		}
	}
	for _, s := range all {
		trial := s.trial
		trial.Patience, trial.Lag = app.patience, trial.Lag+max(time.Since(s.replay.Ran), 0)
		got, err := app.TryAnswering(ctx, trial, question.NewTranscript(trial.Answers, noCell))
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err != nil {
			return append(results, s.unknown("the app gave no answer: "+err.Error())), nil
		}
		results = append(results, s.judge(got.Outcome))
	}
	return results, nil
}

func noCell(context.Context, question.Question) (question.Answer, error) {
	return question.Answer{}, errors.New("the sample has no answer to that question")
}
