package goapp

import (
	"bytes"
	"context"
	"fmt"

	"sluice.dev/sluice/internal/node/app"
)

type hostKey struct{}

// HostOf returns the host of the event that ctx belongs to, or nil.
func HostOf(ctx context.Context) app.Host {
	host, _ := ctx.Value(hostKey{}).(app.Host)
	return host
}

// Run implements app.Runtime.
func (a App) Run(ctx context.Context, e app.Event, host app.Host) (out app.Outcome, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = crashOf(ctx, p)
		}
	}()
	ctx = context.WithValue(ctx, hostKey{}, host)
	data := bytes.Clone(e.Data) // The app may change it.
	switch e.Kind {
	case app.OnRequest:
		serve(a.Handler, e.Answer, newRequest(ctx, &e.Request), host)
	case app.OnServe:
		serve(a.Serve, e.Answer, newRequest(ctx, &e.Request), host)
	case app.OnDetached:
		r := newRequest(ctx, &e.Request)
		defer removeUploads(r)
		out.OK = a.Detached(r)
	case app.OnAdmit:
		out.Caller, out.OK = a.admit(e.Answer, newRequest(ctx, &e.Request))
	case app.OnReadOnly:
		r := newRequest(ctx, &e.Request)
		defer removeUploads(r)
		out.OK = a.ReadOnly(r)
	case app.OnOrigin:
		out.OK = a.AllowOrigin(e.Name)
	case app.OnCheck:
		err = a.Check(ctx)
	case app.OnTimer:
		err = a.OnTimer(ctx, e.Name, data)
	case app.OnMail:
		err = a.OnMail(ctx, e.Name, data)
	case app.OnAsk:
		out.Result, err = a.OnAsk(ctx, e.Name, data)
	case app.OnRestore:
		err = a.OnRestore(ctx, e.Name)
	case app.OnResult:
		err = a.OnResult(ctx, e.Name, data, e.Failure)
	case app.OnProgress:
		err = a.OnProgress(ctx, e.Name, data)
	case app.OnMessage:
		err = a.OnMessage(ctx, e.Name, Message{Data: data, Binary: e.Binary})
	case app.OnSignal:
		out.OK = a.OnSignal(ctx, e.Name, Message{Data: data, Binary: e.Binary})
	case app.OnDrain:
		err = a.OnDrain(ctx, e.Name)
	case app.OnClose:
		err = a.OnClose(ctx, e.Name)
	case app.OnRun:
		err = a.Runs[e.Closure.Name()](ctx, &Run{id: e.Name, host: host}, data)
	case app.OnTask, app.OnTransact:
		out.Result, err = e.Closure.(closure).run(ctx)
	default:
		err = fmt.Errorf("no function of a Go app takes events of kind %#x", e.Kind)
	}
	if err != nil {
		return out, &appError{err.Error(), err}
	}
	return out, nil
}
