package cli

import (
	"context"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func freezeCommand(g *globals) *cobra.Command {
	var o ordering
	var reason string
	var until untilFlag
	cmd := clientCommand(g, "freeze FLEET", "Refuse new releases, but for rollbacks", func(ctx context.Context, s session, args []string) error {
		end, err := until.on(ctx, s)
		if err != nil {
			return err
		}
		receipt, err := admin.Freeze.Call(ctx, s.Client, admin.NewChange(args[0], fleet.Freeze{Reason: reason, Until: end}).Under(o.stated("")))
		if err != nil {
			return err
		}
		if status, err := admin.Status.Call(ctx, s.Client, admin.StatusQuery{Ref: admin.Ref{Fleet: args[0]}, Brief: true}); err == nil && status.Phase == fleet.RollingOut {
			s.note("The rollout of release %d goes on. `sluice rollout pause %s` stops it.", status.Release, args[0])
		}
		return say(s, receipt, "%s: frozen%s", args[0], textIf(!end.IsZero(), " until "+localTime(end)))
	})
	cmd.Flags().StringVar(&reason, "reason", "", "the `text` with which releases are refused")
	cmd.Flags().Var(&until, "until", "end the freeze at this time: "+untilForms)
	return o.addID(cmd)
}

func unfreezeCommand(g *globals) *cobra.Command {
	var o ordering
	return o.addID(clientCommand(g, "unfreeze FLEET", "Lift a freeze", func(ctx context.Context, s session, args []string) error {
		receipt, err := admin.Unfreeze.Call(ctx, s.Client, admin.NewChange(args[0], admin.None{}).Under(o.stated("")))
		if err != nil {
			return err
		}
		if receipt.Unchanged {
			return say(s, receipt, "%s: not frozen; nothing was changed", args[0])
		}
		return say(s, receipt, "%s: no longer frozen", args[0])
	}))
}

// acceptReport is `rollout accept --accept-report`.
func acceptReport(ctx context.Context, s session, name string, order fleet.Order, id string) error {
	receipt, err := admin.AcceptReport.Call(ctx, s.Client, admin.NewChange(name, id).Under(order))
	if err != nil {
		return err
	}
	return say(s, receipt, "%s: accepted the report, which somebody else's deploy may now name with --accept-report", name)
}
