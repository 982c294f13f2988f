// Package broker gives connections to a process that may not open any, and the store's keys to one that is trusted.
// A bundle's node gets its guests in the same way as connections.
//
// The confined process inherits a listening Unix socket. The broker keeps one
// connection waiting there, so a broker that restarts finds the process again.
// To dial, the process accepts that connection and sends an address. The answer
// carries a connected socket, or else says why not.
package broker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/unixsocket"
)

const (
	network         = "unixpacket"
	maxMessageBytes = 1024
	mostFiles       = 16
	// These bound the work that a confined process can cause.
	dialsPerSecond = 100
	dialBurst      = 256
)

// Listen creates the socket for a confined process to inherit. No stranger may be able to reach path.
func Listen(path string) (*os.File, error) { return unixsocket.ListenFile(network, path) }

// Dial returns a socket that leads to addr and nowhere else, or says why the process may not have one.
type Dial func(ctx context.Context, addr string) (*net.TCPConn, error)

// Serve connects the process that listens at path to what dial allows, until ctx ends.
func Serve(ctx context.Context, path string, dial Dial) {
	ServeFiles(ctx, path, func(ctx context.Context, addr string) ([]File, error) {
		conn, err := dial(ctx, addr)
		return []File{conn}, err
	})
}

// File is a descriptor that can be passed to another process.
type File interface {
	syscall.Conn
	io.Closer
}

// Open returns the files that a process has asked for, which are closed once they are sent, or says why it may not have them.
type Open func(ctx context.Context, request string) ([]File, error)

// ServeFiles answers the process that listens at path. It returns once ctx has ended, and so has every call of open.
func ServeFiles(ctx context.Context, path string, open Open) {
	var answering sync.WaitGroup
	defer answering.Wait()
	pace := rate.NewLimiter(dialsPerSecond, dialBurst)
	for pace.Wait(ctx) == nil {
		asker, err := unixsocket.Dial(network, path)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = asker.Close() })
		request := make([]byte, maxMessageBytes)
		size, err := asker.Read(request)
		answering.Go(func() {
			defer asker.Close()
			defer stop()
			if err == nil {
				if err := answer(ctx, asker, string(request[:size]), open); err != nil {
					_, _ = asker.Write([]byte(err.Error())) // An asker that has gone needs no answer.
				}
			}
		})
	}
}

func answer(ctx context.Context, asker *net.UnixConn, request string, open Open) error {
	files, err := open(ctx, request)
	if err != nil {
		return err
	}
	for _, f := range files {
		defer f.Close()
	}
	var fds []int
	for _, f := range files {
		raw, err := f.SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { fds = append(fds, int(fd)) }) // Nothing else closes the file.
		}
		if err != nil {
			return err
		}
	}
	_, _, err = asker.WriteMsgUnix([]byte("ok"), syscall.UnixRights(fds...), nil)
	return err
}

// Dialer is the confined process's end.
type Dialer struct{ offers chan *net.UnixConn }

// NewDialer takes over the inherited socket, for as long as the process lives.
func NewDialer(socket *os.File) *Dialer {
	d := &Dialer{make(chan *net.UnixConn)}
	listener, err := net.FileListener(socket)
	_ = socket.Close() // The listener has a copy.
	unix, isUnix := listener.(*net.UnixListener)
	if err != nil || !isUnix {
		close(d.offers)
		return d
	}
	go func() {
		for {
			if offer, err := unix.AcceptUnix(); err == nil {
				d.offers <- offer
			} else {
				time.Sleep(10 * time.Millisecond) // Descriptors may come free.
			}
		}
	}()
	return d
}

// errBrokerGone means that an offer was left by a broker that has since stopped.
var errBrokerGone = errors.New("the broker has gone")

// DialContext is that of net.Dialer, for TCP. It waits while no broker runs.
func (d *Dialer) DialContext(ctx context.Context, kind, addr string) (net.Conn, error) {
	if !strings.HasPrefix(kind, "tcp") {
		return nil, fmt.Errorf("dial %s %s: a preview has only TCP", kind, addr)
	}
	files, err := d.Ask(ctx, addr)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", addr, err)
	}
	defer files[0].Close()
	return net.FileConn(files[0])
}

// Ask returns the files, at least one, with which the broker answers a request. It waits while no broker runs.
func (d *Dialer) Ask(ctx context.Context, request string) ([]*os.File, error) {
	for {
		select {
		case offer, open := <-d.offers:
			if !open {
				return nil, errors.New("this process inherited no broker's socket")
			}
			if files, err := ask(ctx, offer, request); !errors.Is(err, errBrokerGone) {
				return files, err
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func ask(ctx context.Context, broker *net.UnixConn, request string) (files []*os.File, _ error) {
	defer broker.Close()
	defer context.AfterFunc(ctx, func() { _ = broker.Close() })()
	if _, err := broker.Write([]byte(request)); err != nil {
		return nil, errBrokerGone
	}
	answer, control := make([]byte, maxMessageBytes), make([]byte, syscall.CmsgSpace(4*mostFiles))
	size, controlSize, _, _, err := broker.ReadMsgUnix(answer, control)
	if err != nil {
		return nil, errBrokerGone
	}
	messages, _ := syscall.ParseSocketControlMessage(control[:controlSize]) // Without one, the answer is a refusal.
	for _, message := range messages {
		fds, _ := syscall.ParseUnixRights(&message) // Another kind of message has none.
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), request))
		}
	}
	if len(files) == 0 {
		return nil, errors.New(string(answer[:size]))
	}
	return files, nil
}
