package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func psCommand(g *globals) *cobra.Command {
	return clientCommand(g, "ps", "List every process of the cluster", func(ctx context.Context, s session, _ []string) error {
		processes, err := admin.Processes.Call(ctx, s.Client, admin.None{})
		if err != nil {
			return err
		}
		return show(s, processes, func(w io.Writer) {
			printTable(w, "ROLE\tNAME\tHOST\tPID\tFLEET\tRELEASE\tCELLS\tBUILD", processes, func(p fleet.Process) []any {
				node := p.Fleet != ""
				return []any{p.Role + textIf(p.Leader, " (leader)") + textIf(p.Relay, " (relay)"), p.Name, p.Host, p.PID, p.Fleet, textIf(node, strconv.Itoa(p.Release)), textIf(node, strconv.Itoa(p.Cells)), printable(p.Build)}
			})
		})
	})
}

func hostsCommand(g *globals) *cobra.Command {
	return clientCommand(g, "hosts", "List the hosts, and which are drained or slow", func(ctx context.Context, s session, _ []string) error {
		hosts, err := admin.Hosts.Call(ctx, s.Client, admin.None{})
		if err != nil {
			return err
		}
		return show(s, hosts, func(w io.Writer) {
			printTable(w, "HOST\tADDRESS\tSTATE\tNODES\tBUILD\tPREVIEWS", hosts, func(h fleet.HostStatus) []any {
				previews := "accepted"
				if h.CannotConfine != "" {
					previews = "refused: " + h.CannotConfine
				}
				return []any{h.Name, h.Addr, hostState(h), h.Nodes, h.Build, previews}
			})
			for _, h := range hosts {
				if h.Slow != "" {
					fmt.Fprintf(w, "%s is slow (%s): %s\n", h.Name, h.Slow, printable(h.SlowDetail))
				}
				if err := unkillable(h); err != nil {
					fmt.Fprintln(w, err)
				}
			}
		})
	})
}

// unkillable says what only an operator can end on a host, if anything.
func unkillable(h fleet.HostStatus) error {
	if len(h.Unkillable) == 0 {
		return nil
	}
	nodes := strings.Join(h.Unkillable, ", ")
	return admin.EndingVerdict.Because(fmt.Errorf("%s cannot kill %s, whose cells have left: check its disk, or restart the machine", h.Name, nodes))
}

func hostState(h fleet.HostStatus) string {
	switch {
	case h.Drained && h.Nodes+len(h.Unkillable) == 0:
		return "Drained"
	case h.Drained:
		return "Draining"
	case !h.Reachable:
		return "Unreachable"
	case h.Slow != "":
		return "Slow"
	}
	return "Ready"
}

func drainCommand(g *globals) *cobra.Command {
	var w waiting
	cmd := clientCommand(g, "drain HOST", "Empty a host for maintenance", func(ctx context.Context, s session, args []string) error {
		order := admin.DrainOrder{Host: args[0], Drained: true}
		if _, err := admin.Drain.Call(ctx, s.Client, order); err != nil {
			return err
		}
		if !w.asked() {
			return say(s, order, "%s: draining", order.Host)
		}
		view := newScreen(s.cmd.ErrOrStderr())
		var state string
		err := w.until(ctx, s, func() string { return state }, func(ctx context.Context) error {
			return awaitDrained(ctx, s, order.Host, func(now string) {
				state = now
				view.set(func() string { return now })
			})
		})
		view.flush()
		result := struct {
			admin.DrainOrder
			waited
		}{order, w.ended(err)}
		if err != nil {
			return failWith(s, result, err)
		}
		return say(s, result, "%s: drained", order.Host)
	})
	return w.addFlags(cmd, "the host runs no node")
}

// silentHostWait tells a dead host from one that a new leader has yet to hear from: both seem to have no nodes.
const silentHostWait = 10 * time.Second

func awaitDrained(ctx context.Context, s session, name string, see func(state string)) error {
	for emptyPolls := 0; ; {
		hosts, err := admin.Hosts.Call(ctx, s.Client, admin.None{})
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(hosts, func(h fleet.HostStatus) bool { return h.Name == name }); i >= 0 {
			if !hosts[i].Drained {
				return admin.EndingSuperseded.Because(fmt.Errorf("%s was undrained", name))
			}
			if emptyPolls++; hosts[i].Nodes > 0 {
				emptyPolls = 0
			} else if hosts[i].Reachable || emptyPolls > int(silentHostWait/pollPause) {
				return unkillable(hosts[i])
			}
			elsewhere := slices.ContainsFunc(hosts, func(h fleet.HostStatus) bool { return h.Reachable && !h.Drained })
			see(fmt.Sprintf("nodes left on %s: %d%s", name, hosts[i].Nodes, textIf(!elsewhere, ", and no other host can take their cells")))
		}
		if err := clock.Sleep(ctx, clock.System(), pollPause); err != nil {
			return err
		}
	}
}

func undrainCommand(g *globals) *cobra.Command {
	return clientCommand(g, "undrain HOST", "Give a drained host back", func(ctx context.Context, s session, args []string) error {
		order := admin.DrainOrder{Host: args[0]}
		if _, err := admin.Drain.Call(ctx, s.Client, order); err != nil {
			return err
		}
		return say(s, order, "%s: takes nodes again", order.Host)
	})
}
