package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
)

// Watcher stands between a sealed program and the network. Real programs dial services as they start, so until Shut the
// watcher makes TCP and UDP sockets for the program, and keeps a copy of each by which to cut it. It refuses and counts
// every other attempt to reach out: to make a socket, to connect one, or to start a process. Without a watcher all of those fail.
type Watcher struct {
	ours, theirs *os.File
	attempts     atomic.Int64

	mu   sync.Mutex
	shut bool
	lent []int
}

// mostLent bounds the descriptors that a program can make its watcher hold.
const mostLent = 256

// Seal is Confine for a program that has a Watcher. The program must be given no socket that can
// lead anywhere but to the caller. Once cmd has started, call Run. In any case call Close.
func Seal(cmd *exec.Cmd, limits Limits) (*Watcher, error) {
	ours, theirs, err := seal(cmd, limits)
	if err != nil {
		return nil, err
	}
	return &Watcher{ours: ours, theirs: theirs}, nil
}

// SealAnother seals a further program, whose network is shut and whose attempts are counted together with the first one's.
// Once cmd has started or has failed to, call run, which is like Run.
func (w *Watcher) SealAnother(cmd *exec.Cmd, limits Limits) (run func(), _ error) {
	ours, theirs, err := seal(cmd, limits)
	return func() {
		defer ours.Close()
		_ = theirs.Close()
		_ = w.answerAll(ours) // If it fails, so does each attempt.
	}, err
}

// seal returns the ends of the socket on which the helper sends its filter's listener.
func seal(cmd *exec.Cmd, limits Limits) (ours, theirs *os.File, _ error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, nil, err
	}
	const standardStreams = 3
	fd := standardStreams + len(cmd.ExtraFiles)
	cmd.ExtraFiles = append(cmd.ExtraFiles, theirs)
	if err := confine(cmd, limits, fd); err != nil {
		return nil, nil, errors.Join(err, ours.Close(), theirs.Close())
	}
	return ours, theirs, nil
}

// Run returns once the program has ended and been waited for.
func (w *Watcher) Run() error {
	_ = w.theirs.Close() // So that ours ends if the helper fails.
	return w.answerAll(w.ours)
}

// Shut cuts the program's connections, and allows it no more. A socket that is shut down stays so if a connection was on its way.
func (w *Watcher) Shut() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, socket := range w.lent {
		_ = syscall.Shutdown(socket, syscall.SHUT_RDWR) // On one that is not connected it fails, and takes effect all the same.
		_ = syscall.Close(socket)
	}
	w.shut, w.lent = true, nil
}

// Attempts counts an attempt before the program learns that it was refused.
func (w *Watcher) Attempts() int64 { return w.attempts.Load() }

// Close frees the watcher's sockets.
func (w *Watcher) Close() {
	w.Shut()
	_ = errors.Join(w.ours.Close(), w.theirs.Close())
}

// CheckSeal is Check for Seal. That needs more: a process can have one watcher, and some container runtimes have theirs.
func CheckSeal() error { return checkSeal() }

var checkSeal = sync.OnceValue(func() error {
	var cmd exec.Cmd
	w, err := Seal(&cmd, Limits{})
	if err != nil {
		return err
	}
	defer w.Close()
	return try(&cmd)
})
