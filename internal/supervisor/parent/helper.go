package parent

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/base/proc"
)

const (
	helperName = "sluice-parent"
	mostFiles  = 16
)

func init() {
	if len(os.Args) != 1 || os.Args[0] != helperName {
		return
	}
	conn, err := net.FileConn(os.Stdin)
	if err != nil {
		os.Exit(1)
	}
	var children sync.WaitGroup
	for err == nil {
		err = serveOne(conn.(*net.UnixConn), &children)
	}
	_ = errors.Join(conn.Close(), os.Stdin.Close()) // The caller sees an error either way.
	children.Wait()
	os.Exit(0)
}

// serveOne starts the child of the next request.
func serveOne(conn *net.UnixConn, children *sync.WaitGroup) error {
	r, files, err := receive(conn)
	if err != nil {
		return err
	}
	status, extra := files[0], slices.Clone(files[2:])
	for _, gap := range r.Gaps {
		extra = slices.Insert(extra, gap, nil)
	}
	cmd := &exec.Cmd{
		Path: r.Path, Dir: r.Dir, Args: r.Args, Env: r.Env, Stdout: files[1], Stderr: files[1], ExtraFiles: extra,
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	id, handle, err := start(cmd)
	var memory *os.File
	if r.Keepsake != (Keepsake{}) && err == nil {
		const standardStreams = 3
		memory = extra[r.Keepsake.FD-standardStreams]
	}
	for _, file := range files[1:] {
		if file != memory {
			_ = file.Close() // Nothing was written to it here.
		}
	}
	answer := reply{ID: id}
	if err != nil {
		answer.Errno, _ = errors.AsType[syscall.Errno](err)
		answer.Failure = errors.Join(err, status.Close()).Error()
	} else {
		children.Go(func() { bury(cmd.Process, handle, status, r.Keepsake, memory) })
	}
	return json.NewEncoder(conn).Encode(answer)
}

func receive(conn *net.UnixConn) (r request, files []*os.File, _ error) {
	length, rights := make([]byte, 4), make([]byte, syscall.CmsgSpace(4*mostFiles))
	n, rightsBytes, _, _, err := conn.ReadMsgUnix(length, rights)
	if err != nil || n != len(length) {
		return r, nil, errors.Join(err, io.EOF)
	}
	messages, _ := syscall.ParseSocketControlMessage(rights[:rightsBytes]) // The count of files is checked.
	for _, message := range messages {
		fds, _ := syscall.ParseUnixRights(&message)
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "received"))
		}
	}
	body := make([]byte, binary.BigEndian.Uint32(length))
	if _, err := io.ReadFull(conn, body); err != nil || len(files) < 2 {
		return r, nil, errors.Join(err, io.ErrUnexpectedEOF)
	}
	err = json.Unmarshal(body, &r)
	return r, files, err
}

// start leaves no child after an error.
func start(cmd *exec.Cmd) (id proc.ID, handle *proc.Handle, err error) {
	if err := cmd.Start(); err != nil {
		return id, nil, err
	}
	if id, err = proc.Identify(cmd.Process.Pid); err == nil {
		handle, err = proc.Find(id)
	}
	if err != nil {
		_ = cmd.Process.Kill() // It fails only if the child has ended already.
		_ = cmd.Wait()
	}
	return id, handle, err
}

// bury waits for a child, and saves its keepsake, if it has memory for one, and its status.
func bury(child *os.Process, handle *proc.Handle, file *os.File, keepsake Keepsake, memory *os.File) {
	defer file.Close()
	defer handle.Close()
	if handle.Wait() == nil {
		// The unreaped child keeps its number from reuse, so this group is certainly its own.
		_ = syscall.Kill(-child.Pid, syscall.SIGKILL)
	}
	state, err := child.Wait()
	if memory != nil {
		defer memory.Close()
		keepsake.save(memory)
	}
	if err == nil {
		status, _ := state.Sys().(syscall.WaitStatus)
		_ = writeStatus(file, uint32(status)) // The status then stays unknown.
	}
}
