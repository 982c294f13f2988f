// Package parent starts processes whose exit status must outlast the caller.
//
// Only a process's parent is sure to learn its status. So one small helper process is the parent of all of a caller's
// children. It writes each child's status to a file, and ends when the caller and the last child have ended.
// The helper is the calling program itself, which this package's init diverts.
package parent

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/proc"
)

// request describes a child. Its status file, its output and its extra files are sent with it, in that order.
type request struct {
	Path, Dir string
	Args, Env []string
	// Gaps has the places of ExtraFiles that are nil, in order.
	Gaps     []int
	Keepsake Keepsake
}

// reply has the child's ID, or else why there is no child.
type reply struct {
	ID      proc.ID
	Errno   syscall.Errno
	Failure string
}

// A status file has noStatus until the child has ended. Overwriting that takes no more of a full disk.
const noStatus = ^uint32(0)

func writeStatus(file *os.File, status uint32) error {
	_, err := file.WriteAt(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, status), ^status), 0)
	return err
}

// Parent is the caller's end. The zero Parent is ready. Only one goroutine may use it at a time.
type Parent struct{ conn *net.UnixConn }

// Start runs cmd in a session of its own, with cmd.Stdout, which must be a file, as both outputs.
// When the child ends, the rest of its process group is killed, and its status is saved at statusPath.
func (p *Parent) Start(cmd *exec.Cmd, statusPath string, keepsake Keepsake) (proc.ID, error) {
	status, err := os.OpenFile(statusPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return proc.ID{}, err
	}
	defer status.Close()
	if err := errors.Join(writeStatus(status, noStatus), syscall.Flock(int(status.Fd()), syscall.LOCK_SH)); err != nil {
		return proc.ID{}, err
	}
	r, files := request{Path: cmd.Path, Dir: cmd.Dir, Args: cmd.Args, Env: cmd.Env, Keepsake: keepsake}, []*os.File{status, cmd.Stdout.(*os.File)}
	for i, file := range cmd.ExtraFiles {
		if file == nil {
			r.Gaps = append(r.Gaps, i)
		} else {
			files = append(files, file)
		}
	}
	// A helper that has been killed takes no request, so a second one starts no second child.
	if p.conn == nil || p.send(r, files) != nil {
		if err = p.renew(); err == nil {
			err = p.send(r, files)
		}
	}
	var answer reply
	if err == nil {
		err = json.NewDecoder(p.conn).Decode(&answer)
	}
	switch {
	case err != nil:
		p.Close()
		return proc.ID{}, fmt.Errorf("ask %s: %w", helperName, err)
	case answer.Errno != 0:
		return proc.ID{}, &fs.PathError{Op: "fork/exec", Path: cmd.Path, Err: answer.Errno}
	case answer.Failure != "":
		return proc.ID{}, errors.New(answer.Failure)
	}
	return answer.ID, nil
}

func (p *Parent) send(r request, files []*os.File) error {
	body, _ := json.Marshal(r) // Strings cannot fail.
	var fds []int
	for _, file := range files {
		fds = append(fds, int(file.Fd()))
	}
	_, _, err := p.conn.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(len(body))), syscall.UnixRights(fds...), nil)
	if err == nil {
		_, err = p.conn.Write(body)
	}
	return err
}

// renew starts a helper.
func (p *Parent) renew() error {
	p.Close()
	syscall.ForkLock.RLock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), helperName), os.NewFile(uintptr(pair[1]), helperName)
	defer ours.Close()
	defer theirs.Close()
	helper := exec.Cmd{
		Path: "/proc/self/exe", Args: []string{helperName}, Env: []string{"GOMAXPROCS=1"}, Dir: "/", Stdin: theirs,
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := helper.Start(); err != nil {
		return err
	}
	go func() { _ = helper.Wait() }() // The next request finds out that it has ended.
	conn, err := net.FileConn(ours)
	p.conn, _ = conn.(*net.UnixConn)
	return err
}

// Close lets the helper end with its last child.
func (p *Parent) Close() {
	if p.conn != nil {
		_ = p.conn.Close() // No request is under way.
		p.conn = nil
	}
}

// Status returns how a child has ended. That is unknown if the helper died first, as it does with its machine.
func Status(statusPath string) (_ syscall.WaitStatus, known bool) {
	file, err := os.Open(statusPath)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	// The helper keeps its lock until it has written. One that is paused must not hide the exit.
	const patience = time.Second
	for began := time.Now(); syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil && time.Since(began) < patience; {
		time.Sleep(time.Millisecond)
	}
	var saved struct{ Status, Inverse uint32 }
	err = binary.Read(file, binary.BigEndian, &saved)
	return syscall.WaitStatus(saved.Status), err == nil && saved.Status == ^saved.Inverse && saved.Status != noStatus
}
