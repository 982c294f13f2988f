package up

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/proc"
)

const (
	// firstInherited is the first descriptor after the standard three.
	firstInherited = 3
	// A process that exits by itself is started again no sooner than this after its last start.
	restartPause = time.Second
	stopPatience = 3 * time.Second
)

// keeper keeps processes running. It is also the parent of their orphans, such as a
// dead supervisor's nodes. A PID is reaped only under mu, so none is signalled after its reuse.
type keeper struct {
	log      io.Writer
	children chan os.Signal

	mu       sync.Mutex
	lives    map[int]life
	fail     func(error)
	stopping bool
}

type life struct {
	*member
	began time.Time
}

func newKeeper(log io.Writer) (*keeper, error) {
	if err := proc.AdoptOrphans(); err != nil {
		return nil, err
	}
	k := &keeper{log: log, children: make(chan os.Signal, 1), lives: map[int]life{}}
	signal.Notify(k.children, syscall.SIGCHLD)
	go func() {
		for range k.children {
			k.mu.Lock()
			k.reap()
			k.mu.Unlock()
		}
	}()
	return k, nil
}

// onFailure sets what is told, in place of a restart, of a process that exits by itself.
func (k *keeper) onFailure(fail func(error)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.fail = fail
}

// runs says whether pid is the present life of the process with that name.
func (k *keeper) runs(name string, pid int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	life, ok := k.lives[pid]
	return ok && life.name == name
}

func (k *keeper) startEach(members []*member) error {
	for _, m := range members {
		if err := k.start(m); err != nil {
			return err
		}
	}
	return nil
}

func (k *keeper) start(m *member) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopping {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(m.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	child, err := os.StartProcess(program, append([]string{"sluice"}, m.args...), &os.ProcAttr{
		Files: append([]*os.File{os.Stdin, log, log}, m.sockets...), Sys: proc.Tied(m.kind.orphaned),
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", m.name, err)
	}
	k.lives[child.Pid] = life{m, time.Now()}
	return child.Release()
}

func (k *keeper) restart(m *member, pause time.Duration) {
	time.AfterFunc(pause, func() {
		if err := k.start(m); err != nil {
			fmt.Fprintln(k.log, err)
			k.restart(m, restartPause)
		}
	})
}

// reap collects the children that have ended, and says whether any are left. The caller holds mu.
func (k *keeper) reap() bool {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return !errors.Is(err, syscall.ECHILD)
		}
		life, kept := k.lives[pid]
		delete(k.lives, pid)
		switch {
		case !kept || k.stopping:
		case status.Signaled():
			fmt.Fprintf(k.log, "%s was ended by a signal (%s); starting it again\n", life.name, status.Signal())
			k.restart(life.member, 0)
		case k.fail != nil:
			k.fail(fmt.Errorf("%s exited with status %d: %s (see %s)", life.name, status.ExitStatus(), lastLine(life.log), life.log))
		default:
			fmt.Fprintf(k.log, "%s exited with status %d; starting it again. It last said: %s\n", life.name, status.ExitStatus(), lastLine(life.log))
			k.restart(life.member, restartPause-time.Since(life.began))
		}
	}
}

func lastLine(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-2048, io.SeekEnd) // A shorter file is read whole.
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}

// stop ends every descendant. The store goes last, so that the leader can resign,
// and the controllers before the hosts, so that they repair nothing.
func (k *keeper) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stopping = true
	k.end(gateways)
	k.end(controllers) // Their witnesses then know of every write that was acknowledged.
	k.end(hosts)
	k.end(stores)
	for k.reap() {
		for _, pid := range proc.Children() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // An unreaped child can always be signalled.
		}
		time.Sleep(5 * time.Millisecond)
	}
	signal.Stop(k.children)
	close(k.children)
}

// end asks the processes of some kinds to stop, paused ones too, and kills those that take too long.
func (k *keeper) end(kinds ...kind) {
	each := func(f func(pid int, m *member)) (count int) {
		for pid, life := range k.lives {
			if slices.Contains(kinds, life.kind) {
				f(pid, life.member)
				count++
			}
		}
		return count
	}
	each(func(pid int, m *member) {
		_ = syscall.Kill(pid, m.kind.stop)
		_ = syscall.Kill(pid, syscall.SIGCONT)
	})
	for asked := time.Now(); each(func(int, *member) {}) > 0 && time.Since(asked) < stopPatience; k.reap() {
		time.Sleep(2 * time.Millisecond)
	}
	each(func(pid int, _ *member) { _ = syscall.Kill(pid, syscall.SIGKILL) })
}
