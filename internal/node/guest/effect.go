package guest

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
	"sluice.dev/sluice/internal/protocol/sse"
)

// task is the app.Closure of a task: a function that the app has named, and its input. So any guest can run it.
type task struct {
	function  string
	input     []byte
	hasResult bool
}

// Name implements app.Closure.
func (t task) Name() string { return t.function }

// readEffect reads an effect's name and its fields.
func readEffect(f *wire.Frame) (e app.Effect, _ error) {
	switch name := f.Text(); name {
	case "set-timer":
		e = app.Effect{Op: app.SetTimer, Name: f.Text(), At: time.UnixMilli(f.Int()), Data: f.Bytes()}
	case "cancel-timer":
		e = app.Effect{Op: app.CancelTimer, Name: f.Text()}
	case "mail":
		e = app.Effect{Op: app.Mail, Name: f.Text(), Data: f.Bytes()}
	case "emit":
		e = app.Effect{Op: app.Emit, Data: f.Bytes()}
	case "delete":
		e.Op = app.Delete
	case "purge":
		e.Op = app.Purge
	case "accept":
		e.Op = app.Accept
	case "stream":
		e.Op = app.Stream
	case "send":
		e = readMessage(app.Send, f.Text(), f)
	case "broadcast":
		e = readMessage(app.Broadcast, "", f)
	case "signal":
		e = readMessage(app.Signal, "", f)
	case "signal-to":
		e = readMessage(app.SignalTo, f.Text(), f)
	case "subscribe":
		e = app.Effect{Op: app.Subscribe, Name: f.Text()}
	case "await-drain":
		e = app.Effect{Op: app.AwaitDrain, Name: f.Text()}
	case "close-socket":
		e = app.Effect{Op: app.CloseSocket, Name: f.Text(), Code: int(f.Int()), Data: f.Bytes()}
	case "sockets":
		e.Op = app.Sockets
	case "socket-state":
		e = app.Effect{Op: app.SocketState, Name: f.Text()}
	case "set-socket-state":
		e = app.Effect{Op: app.SetSocketState, Name: f.Text(), Data: f.Bytes()}
	case "start":
		e = app.Effect{Op: app.Start, Name: f.Text(), Closure: task{function: f.Text(), input: f.Bytes(), hasResult: true}}
	case "go":
		e = app.Effect{Op: app.Go, Closure: task{function: f.Text(), input: f.Bytes()}}
	case "cancel-task":
		e = app.Effect{Op: app.CancelTask, Name: f.Text()}
	case "start-run":
		e = app.Effect{Op: app.StartRun, Name: f.Text(), Topic: f.Text(), Data: f.Bytes()}
	case "signal-run":
		e = app.Effect{Op: app.SignalRun, Name: f.Text(), Topic: f.Text(), Data: f.Bytes()}
	case "cancel-run":
		e = app.Effect{Op: app.CancelRun, Name: f.Text()}
	case "resume-run":
		e = app.Effect{Op: app.ResumeRun, Name: f.Text()}
	case "run-state":
		e = app.Effect{Op: app.RunState, Name: f.Text()}
	case "follow-run":
		e = app.Effect{Op: app.FollowRun, Name: f.Text(), Number: f.Int()}
	case "":
	default:
		return e, fmt.Errorf("this version of Sluice has no effect %.40q", name)
	}
	return e, f.Finish()
}

// readMessage reads a message's form and its fields.
func readMessage(op app.Op, socket string, f *wire.Frame) app.Effect {
	form := f.Text()
	e := app.Effect{Op: op, Name: socket, Binary: form != "text"}
	if form == "event" {
		e.Data = sse.Event(f.Text(), f.Text(), f.Text())
	} else {
		e.Data = f.Bytes()
	}
	return e
}

// doEffect carries out an effect, and adds what the app learns to the reply.
func (e *event) doEffect(f *wire.Frame, reply *wire.Writer) error {
	effect, err := readEffect(f)
	if err != nil {
		return err
	}
	learnt, err := e.host.Do(e.ctx, effect)
	switch effect.Op {
	case app.Accept, app.Stream, app.FollowRun:
		reply.Text(learnt.Socket)
	case app.Sockets:
		reply.Texts(learnt.Sockets)
	case app.SocketState, app.RunState:
		reply.Bytes(learnt.State)
	}
	return err
}
