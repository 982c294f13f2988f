//go:build !linux

package proc

import (
	"errors"
	"os"
	"syscall"
)

// On other systems only the client commands work.
var errNotLinux = errors.New("hosts need Linux")

func open(ID) (*Handle, error) { return nil, errNotLinux }

// Wait needs Linux.
func (*Handle) Wait() error { return errNotLinux }

// Status needs Linux.
func (*Handle) Status() (status syscall.WaitStatus, known bool) { return status, false }

// Signal needs Linux.
func (*Handle) Signal(syscall.Signal) {}

// AdoptOrphans needs Linux.
func AdoptOrphans() error { return errNotLinux }

// Tied needs Linux.
func Tied(syscall.Signal) *syscall.SysProcAttr { return nil }

// Discard needs Linux.
func Discard(*os.File, int64) error { return errNotLinux }
