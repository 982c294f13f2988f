package guests

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/launch"
)

// pipes has both ends of each pipe between a node and a guest.
type pipes struct{ node, guest launch.Guest }

// connect gives a guest's command its descriptors, as docs/guest-protocol.md numbers them.
func connect(cmd *exec.Cmd) (p pipes, failed error) {
	pipe := func(readEnd, writeEnd **os.File) {
		var err error
		*readEnd, *writeEnd, err = os.Pipe()
		failed = errors.Join(failed, err)
	}
	pipe(&p.guest.Events, &p.node.Events)
	pipe(&p.guest.Replies, &p.node.Replies)
	pipe(&p.node.Calls, &p.guest.Calls)
	pipe(&p.node.Output, &p.guest.Output)
	pipe(&p.guest.Leash, &p.node.Leash)
	pipe(&p.guest.Interrupts, &p.node.Interrupts)
	if failed != nil {
		p.close()
	}
	cmd.Stdout, cmd.Stderr = p.guest.Output, p.guest.Output
	cmd.ExtraFiles = []*os.File{p.guest.Events, p.guest.Replies, p.guest.Calls, p.guest.Leash, p.guest.Interrupts}
	return p, failed
}

func (p pipes) close() {
	p.node.Close()
	p.guest.Close()
}

// start runs the command, and returns the node's side. After an error, no process or descriptor is left.
func (p pipes) start(cmd *exec.Cmd) (_ launch.Guest, failed error) {
	defer p.guest.Close()
	if err := cmd.Start(); err != nil {
		p.node.Close()
		return launch.Guest{}, err
	}
	pid := cmd.Process.Pid
	failed = proc.Leash(p.guest.Leash, pid)
	open := func(name string) *os.File {
		file, err := os.Open(fmt.Sprintf("/proc/%d/%s", pid, name))
		failed = errors.Join(failed, err)
		return file
	}
	p.node.Stat, p.node.Statm, p.node.ThreadStat = open("stat"), open("statm"), open(fmt.Sprintf("task/%d/stat", pid))
	if failed != nil {
		p.node.Close()
		_ = errors.Join(cmd.Process.Kill(), cmd.Wait())
		return launch.Guest{}, failed
	}
	return p.node, nil
}
