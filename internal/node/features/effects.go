package features

import (
	"context"
	"fmt"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/outflow"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/node/timers"
)

// Do implements kernel.Hooks. Every effect that an app asks for comes through here.
func (s *Set) Do(ctx context.Context, c *kernel.Call, e app.Effect) (reply app.Reply, err error) {
	if err := e.Check(c.Limits); err != nil {
		return reply, err
	}
	switch e.Op {
	case app.Progress:
		return reply, tasks.Progress(ctx, c, e.Data)
	case app.Transact:
		return reply, tasks.Transact(ctx, c, e.Closure)
	case app.BeginStep, app.EndStep, app.RunTransact, app.RunSleep, app.RunWait, app.RunWrite:
		return runs.Do(c, e)
	case app.Ask:
		reply.Answer, err = question.Ask(ctx, c, s.Answers, e.Name, e.Data)
		return reply, err
	case app.Signal:
		return reply, c.WhileAppRuns(func() error { return sockets.Signal(c, "", e.Data, e.Binary) })
	case app.SignalTo:
		return reply, c.WhileAppRuns(func() error { return sockets.Signal(c, e.Name, e.Data, e.Binary) })
	}
	if c.Tx == nil {
		return reply, app.ErrNoTransaction
	}
	err = c.WhileAppRuns(func() (err error) {
		reply, err = s.doInTransaction(c, e)
		return err
	})
	if err != nil && e.Op == app.Go { // The app has no way to hear of it.
		c.Complain("sluice.Go started nothing", err)
	}
	return reply, err
}

func (s *Set) doInTransaction(c *kernel.Call, e app.Effect) (reply app.Reply, err error) {
	switch e.Op {
	case app.SetTimer:
		err = timers.Set(c, e.Name, e.At, e.Data)
	case app.CancelTimer:
		err = timers.Cancel(c, e.Name)
	case app.Mail:
		err = s.Post.Send(c, e.Name, e.Data)
	case app.Emit:
		err = outflow.Emit(c, e.Data, s.Overwriter.LeastEpoch.Load())
	case app.Delete, app.Purge:
		err = overwrite.Delete(c, e.Op == app.Purge)
	case app.Accept:
		reply.Socket, err = s.Hubs.Accept(c)
	case app.Stream:
		reply.Socket, err = s.Hubs.Stream(c)
	case app.Send:
		err = socketdb.OutboxOf(c.DB).Send(socketdb.Message{Socket: e.Name, Binary: e.Binary, Data: e.Data})
	case app.Broadcast:
		err = socketdb.OutboxOf(c.DB).Send(socketdb.Message{Binary: e.Binary, Data: e.Data})
	case app.Subscribe:
		err = socketdb.Of(c.DB).Subscribe(e.Name)
	case app.AwaitDrain:
		err = socketdb.Of(c.DB).SetDrain(e.Name, true)
	case app.CloseSocket:
		err = socketdb.OutboxOf(c.DB).Send(socketdb.Message{Socket: e.Name, Close: int64(e.Code), Data: e.Data})
	case app.Sockets:
		reply.Sockets, err = sockets.ListOpen(c)
	case app.SocketState:
		_, reply.State, err = socketdb.Of(c.DB).Find(e.Name)
	case app.SetSocketState:
		err = socketdb.Of(c.DB).SetState(e.Name, e.Data)
	case app.Go:
		tasks.Go(c, e.Closure)
	case app.Start:
		err = tasks.Start(c, e.Name, e.Closure)
	case app.CancelTask:
		err = tasks.Cancel(c, e.Name)
	default:
		return s.doForRun(c, e)
	}
	return reply, err
}

func (s *Set) doForRun(c *kernel.Call, e app.Effect) (reply app.Reply, err error) {
	switch e.Op {
	case app.StartRun:
		err = runs.Start(c, e.Name, e.Topic, e.Data)
	case app.SignalRun:
		err = runs.Signal(c, e.Name, e.Topic, e.Data)
	case app.CancelRun:
		err = runs.Cancel(c, e.Name)
	case app.ResumeRun:
		err = runs.Resume(c, e.Name)
	case app.FollowRun:
		reply.Socket, err = runs.Follow(c, e.Name, e.Number, s.Hubs.Stream)
	case app.RunState:
		state, err := runs.StateOf(c, e.Name)
		return app.Reply{State: []byte(state)}, err
	default:
		err = fmt.Errorf("the node knows no effect %d", e.Op)
	}
	return reply, err
}
