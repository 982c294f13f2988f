package launch

import (
	"errors"
	"os"
	"os/exec"
)

// GuestsFD, in a bundle's node only, is a socket that hands out guests, as BrokerFD hands out connections.
const GuestsFD = 6

// BundleCommand is the argument that makes the sluice command the node of a bundle.
const BundleCommand = "bundle-node"

// Pass has a command inherit a file as the descriptor fd.
func Pass(cmd *exec.Cmd, fd int, file *os.File) {
	const standardStreams = 3
	for len(cmd.ExtraFiles) <= fd-standardStreams {
		cmd.ExtraFiles = append(cmd.ExtraFiles, nil)
	}
	cmd.ExtraFiles[fd-standardStreams] = file
}

// Guest is a process that runs a bundle's code, as its node has it. All of it is descriptors, since a confined node can
// neither signal another process nor open that process's files in /proc.
type Guest struct {
	// The node writes frames to Events and Replies, and reads them from Calls.
	Events, Replies, Calls *os.File
	// Output has the guest's standard output and error.
	Output *os.File
	// Once Leash is closed, the kernel kills the guest.
	Leash *os.File
	// Interrupts takes the number of an event whose code is to lose the guest's thread.
	Interrupts *os.File
	// These are the files in /proc: the process's stat and statm, and the stat of its first thread.
	Stat, Statm, ThreadStat *os.File
}

// Files lists the descriptors in the order in which they travel.
func (g Guest) Files() []*os.File {
	return []*os.File{g.Events, g.Replies, g.Calls, g.Output, g.Leash, g.Interrupts, g.Stat, g.Statm, g.ThreadStat}
}

// GuestOf undoes Files.
func GuestOf(f []*os.File) (Guest, error) {
	if len(f) != len(Guest{}.Files()) {
		return Guest{}, errors.New("the supervisor has sent too few descriptors for a guest")
	}
	return Guest{f[0], f[1], f[2], f[3], f[4], f[5], f[6], f[7], f[8]}, nil
}

// Close closes every descriptor.
func (g Guest) Close() {
	for _, f := range g.Files() {
		_ = f.Close() // Some may be closed already, or nil.
	}
}

// GuestScript is where a supervisor unpacks a bundle's script, within its node's directory.
const GuestScript = "guests/code/app.mjs"
