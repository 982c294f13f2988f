package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/rollcall"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/supervisor/parent"
)

const (
	savedFormat = 1
	// commandPrefix, followed by a node's name, is its first argument.
	commandPrefix = "sluice-node-"
)

var (
	validNodeName  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,199}$`)
	errOtherFormat = errors.New("the host's directory is that of another version")
)

// home is the directory of all that belongs to one node. That it exists says that the name has been used.
type home string

func (h home) saved() string  { return filepath.Join(string(h), "process.json") }
func (h home) log() string    { return filepath.Join(string(h), "output.log") }
func (h home) status() string { return filepath.Join(string(h), "status") }
func (h home) broker() string { return filepath.Join(string(h), "broker") }
func (h home) guests() string { return filepath.Join(string(h), "guests") }
func (h home) data() string   { return filepath.Join(string(h), "data") }

func (s *Supervisor) homes() string { return filepath.Join(s.config.Dir, "nodes") }

func (s *Supervisor) home(name string) home { return home(filepath.Join(s.homes(), name)) }

// saved is what a later supervisor needs to know of a node. It has no secret that the node's log lacks.
type saved struct {
	Format int    `json:"format"`
	Host   string `json:"host"`
	// Store is the Config.Store of the supervisor that started it.
	Store string `json:"store,omitempty"`
	host.Process
	// ID is saved before the process gets its configuration, without which it does nothing.
	ID     proc.ID `json:"id"`
	Digest string  `json:"digest"`
	// Grant is as in rekey.Node.
	Grant string `json:"grant,omitempty"`
	// Home is the directory that the record was written in.
	Home    *fileID      `json:"home,omitempty"`
	Confine *confinement `json:"confine,omitempty"`
	// Guests is set if the program is a bundle.
	Guests  *guests.Program `json:"guests,omitempty"`
	Removed bool            `json:"removed,omitempty"`
}

// save replaces the node's record. It does not sync: no node survives what could lose
// the write, and a torn record only makes the node unknown.
func (h home) save(record saved) error { return checked.WriteFile(h.saved(), record, false) }

// node is a process that was started on this host and has not been removed.
type node struct {
	// Once the node is listed, saved changes only under the supervisor's lock.
	saved
	home   home
	handle *proc.Handle // nil if the process never needed watching
	exited chan struct{}
	roll   rollcall.Line
	// guestCount has the running guests that this supervisor has started for the node.
	guestCount atomic.Int64
	// logNext is as in host.State.
	logNext atomic.Uint64
	// starved is as in host.State, and lived is the rest of its life. Only watchProcessors uses that.
	starved atomic.Int64
	lived   time.Duration
	// born is zero for a node that an earlier supervisor started.
	born time.Time
	// secrets are those that the node was started with. They are never saved.
	secrets []string
	// offence is why the supervisor ended the node by itself.
	offence atomic.Pointer[string]
	// keyring names the keys that the node is known to have. Once the node is listed, rekeying guards it.
	keyring  cluster.Keyring
	rekeying sync.Mutex
}

func (n *node) kill() { n.signal(syscall.SIGKILL) }

func (n *node) signal(sig syscall.Signal) {
	if n.handle != nil {
		n.handle.Signal(sig)
	}
}

type exitCause string

const (
	retired exitCause = "retired"
	killed  exitCause = "killed"
	crashed exitCause = "crashed"
)

type exit struct {
	cause exitCause
	how   string
	// outOfMemory is as in host.Process.
	outOfMemory bool
}

func exitOf(status syscall.WaitStatus) exit {
	how := fmt.Sprint("exit status ", status.ExitStatus())
	if status.Signaled() {
		how = "signal: " + status.Signal().String()
	}
	switch sig := status.Signal(); {
	case status.ExitStatus() == 0:
		return exit{cause: retired, how: how}
	case sig == syscall.SIGKILL, sig == syscall.SIGTERM, sig == syscall.SIGINT, sig == syscall.SIGHUP:
		return exit{cause: killed, how: how}
	}
	return exit{cause: crashed, how: how}
}

// exitSeen is exitOf for a node that has run since the kernel had killed so many processes for lack of memory.
func (s *Supervisor) exitSeen(status syscall.WaitStatus, earlierKills int64) exit {
	end := exitOf(status)
	if end.outOfMemory = status.Signal() == syscall.SIGKILL && s.kills.explain(earlierKills); end.outOfMemory {
		end.how += ", as memory ran out"
	}
	return end
}

// howEnded describes an exit that has just happened. The kernel is asked first, since it often knows before the node's parent has saved the status.
func (s *Supervisor) howEnded(n *node, earlierKills int64) exit {
	if n.handle != nil {
		if status, known := n.handle.Status(); known {
			return s.exitSeen(status, earlierKills)
		}
	}
	if status, known := parent.Status(n.home.status()); known {
		return s.exitSeen(status, earlierKills)
	}
	return unseenExit(n.home.log())
}

// unsupervisedExit describes an exit from while the host had no supervisor.
func (h home) unsupervisedExit() exit {
	status, known := parent.Status(h.status())
	if !known {
		return unseenExit(h.log())
	}
	end := exitOf(status)
	if strings.HasPrefix(lastWords(h.log()), launch.StopPrefix) { // The library may have given up for want of its supervisor.
		end.cause = killed
	}
	return end
}

// supervise lists a node, and reports its exit.
func (s *Supervisor) supervise(n *node) {
	earlierKills := s.kills.count()
	s.change(func() { s.nodes[n.Node.Name] = n })
	ctx, cancel := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, n.handle.Close)
	context.AfterFunc(ctx, n.roll.Close)
	if n.Confine != nil {
		s.guard(ctx, n)
	}
	s.work.Go(func() { n.followLogEnd(ctx) })
	if n.Guests != nil {
		server := &guests.Server{Program: n.Guests, Node: n.Node.Name, Count: &n.guestCount}
		if n.Confine != nil {
			server.Allowance = &n.Confine.Allowance
		}
		s.work.Go(func() { server.Serve(ctx, n.home.guests(), n.PID) })
	}
	s.work.Go(func() {
		defer cancel()
		if n.handle.Wait() != nil {
			return // The supervisor is closing.
		}
		end := s.howEnded(n, earlierKills)
		if offence := n.offence.Load(); offence != nil {
			end = exit{cause: crashed, how: "ended by its host: " + *offence}
		}
		s.ended(n, end, true)
	})
}

// maxConfinedRemains bounds what a confined node can make its host and the leader keep. It can put no link or pipe in its files' place.
const maxConfinedRemains = 32 << 10

// ended lists a node as exited. The caller must be certain of that. Witnessed is as in host.Process.
func (s *Supervisor) ended(n *node, end exit, witnessed bool) {
	var said string
	if end.cause == crashed {
		said = lastWords(n.home.log())
	}
	if end.cause != retired {
		parent.Status(n.home.status()) // The node's parent saves the black box before this.
	}
	var remains launch.PackedRemains
	if witnessed && end.cause != retired {
		remains = launch.ReadRemains(n.Dir, end.cause == killed && !end.outOfMemory).Pack()
	}
	if n.Confine != nil && len(remains) > maxConfinedRemains {
		remains = ""
	}
	s.change(func() {
		n.Remains, n.OutOfMemory = remains, end.outOfMemory
		n.Exited, n.Exit, n.Killed, n.LastWords = true, end.how, end.cause == killed, said
		n.Witnessed = witnessed
		s.nodes[n.Node.Name] = n
		s.exits[exitKind{end.cause, n.Confine != nil}]++
	})
	slog.Info("node exited", "node", n.Node.Name, "how", end.how)
	if err := n.home.save(n.saved); err != nil {
		slog.Warn("a later supervisor will not know how the node ended", "node", n.Node.Name, "err", err)
	}
	close(n.exited)
}

// findNodes lists what earlier supervisors started. A node of which it cannot be
// certain is left out: the controller then fences it as it would on a lost host.
func (s *Supervisor) findNodes() error {
	entries, err := os.ReadDir(s.homes())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if err := s.findNode(entry.Name()); errors.Is(err, errOtherFormat) {
			return err // To go on would end the node as a stray, although the build that started it can find it again.
		} else if err != nil {
			slog.Warn("cannot tell what became of a node", "node", entry.Name(), "err", err)
		}
	}
	s.endStrays()
	// No controller will have these removed, and they may have copies of cells that have been purged.
	for _, left := range s.leftovers() {
		if err := s.home(left.name).deleteFiles(); err != nil {
			slog.Warn("cannot delete the files of an unknown node", "node", left.name, "err", err)
		}
	}
	return nil
}

// endStrays kills this host's nodes whose records are lost. Nobody else could, and a
// confined one would run on without its limits and without a way to the store.
func (s *Supervisor) endStrays() {
	for _, p := range proc.Residents(s.config.Dir) {
		name, isNode := strings.CutPrefix(p.Command, commandPrefix)
		if known, _ := s.find(name); !isNode || known != nil {
			continue
		}
		if handle, err := proc.Find(p.ID); err == nil {
			slog.Warn("ending a node whose record is lost", "node", name, "pid", p.ID.PID)
			handle.Kill()
			handle.Close()
		}
	}
}

func (s *Supervisor) findNode(name string) error {
	n := &node{home: s.home(name), exited: make(chan struct{})}
	var err error
	switch n.saved, err = checked.ReadFile[saved](n.home.saved()); {
	case err != nil:
		return err
	case n.Format != savedFormat:
		return fmt.Errorf("%w: %s has format %d, and this Sluice reads format %d", errOtherFormat, n.home.saved(), n.Format, savedFormat)
	case n.Host != s.config.Name || n.Node.Name != name:
		return fmt.Errorf("its record is that of node %s on host %s", n.Node.Name, n.Host)
	case n.Removed:
		return nil
	}
	// Safeguard: leaving the process of a copied record alone.
	original := n.home.isOriginal(n.saved)
	n.Dir = n.home.data() // A copied record names the original's files.
	if original {
		n.readLogEnd()
	}
	switch {
	case n.Exited:
		close(n.exited)
		s.change(func() { s.nodes[name] = n })
	case n.ID == proc.ID{}:
		s.ended(n, exit{cause: killed, how: "its supervisor stopped while starting it"}, false)
	default:
		return s.adopt(n, original)
	}
	return nil
}

// adopt supervises the process that a record names, or lists it as exited. That of a copied record is never signalled.
func (s *Supervisor) adopt(n *node, original bool) error {
	handle, err := proc.Find(n.ID)
	switch {
	case errors.Is(err, proc.ErrGone):
		s.ended(n, n.home.unsupervisedExit(), false)
	case err != nil:
		return err
	case !original:
		handle.Close()
		return errCopied
	default:
		n.handle = handle
		s.checkStore(n)
		s.supervise(n)
	}
	return nil
}

// checkStore ends a node that may be using another store than this supervisor. No fence would reach it there,
// so it would fire its cells' timers beside their new holder.
func (s *Supervisor) checkStore(n *node) {
	if n.Store != s.config.Store {
		slog.Warn("ending a node that was started for another store", "node", n.Node.Name, "store", n.Store)
		n.kill()
	}
}

// Remove implements host.Host.
func (s *Supervisor) Remove(ctx context.Context, o host.NodeOrder) error {
	if err := s.admit(o.Order); err != nil {
		return err
	}
	if n, process := s.find(o.Node); n != nil {
		if !process.Exited {
			return refuse(http.StatusPreconditionFailed, "node %s is still running", o.Node)
		}
		<-n.exited
		if err := n.home.deleteFiles(); err != nil {
			return err
		}
		tombstone := n.saved
		tombstone.Removed, tombstone.LastWords, tombstone.Remains = true, "", "" // A purge erases only the log.
		if err := n.home.save(tombstone); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.change(func() { delete(s.nodes, o.Node) })
	}
	if o.Purge == "" {
		return nil
	}
	if s.config.OnPurge != nil {
		s.config.OnPurge(o.Purge)
	}
	failed := s.copies.Forget(ctx, o.Purge)
	for _, left := range s.leftovers() {
		if s.belongs(left.name, o.Purge) {
			h := s.home(left.name)
			if record, err := checked.ReadFile[saved](h.saved()); err == nil && record.Removed {
				failed = cmp.Or(failed, os.RemoveAll(string(h)))
			} else {
				failed = cmp.Or(failed, scrubLog(h.log(), anyCell))
			}
		}
	}
	return failed
}
