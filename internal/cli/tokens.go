package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func tokenCommand(g *globals) *cobra.Command {
	return commandGroup("token", "Manage tokens with roles",
		tokenCreateCommand(g),
		clientCommand(g, "list", "List the tokens", listTokens),
		clientCommand(g, "revoke NAME", "Revoke a token, and end its calls and dashboard sessions", revokeToken),
	)
}

// tokenCreateCommand makes the token here, so that the cluster only ever sees its hash until it is used.
func tokenCreateCommand(g *globals) *cobra.Command {
	var t admin.Token
	var ttl tokenTTL
	cmd := clientCommand(g, "create NAME", "Print a context file that holds a new token", func(ctx context.Context, s session, args []string) (err error) {
		if s.cmd.Flags().Changed("fleet") && t.Fleet == "" {
			return badInput("--fleet is empty: leave it out to make a token for all fleets")
		}
		if t.Expires, err = ttl.expiry(ctx, s); err != nil {
			return err
		}
		text := admin.NewToken()
		t.Name, t.Hash = args[0], fleet.HashToken(text)
		if _, err := admin.CreateToken.Call(ctx, s.Client, t); err != nil {
			return err
		}
		return s.printContext(text)
	})
	cmd.Flags().StringVar((*string)(&t.Role), "role", "", "viewer, deployer or admin")
	cmd.Flags().StringVar(&t.Fleet, "fleet", "", "the one `fleet` that it is for, with its previews (default all)")
	ttl.add(cmd)
	_ = cmd.MarkFlagRequired("role") // It fails only for a flag that does not exist.
	return cmd
}

// tokenTTL is the flag that makes a token expire.
type tokenTTL struct{ life durationFlag }

func (t *tokenTTL) add(cmd *cobra.Command) {
	cmd.Flags().Var(&t.life, "ttl", "how long the token lasts, such as 90d (default as long as your own)")
}

// expiry is on the cluster's clock. It is zero without the flag.
func (t *tokenTTL) expiry(ctx context.Context, s session) (time.Time, error) {
	if !s.cmd.Flags().Changed("ttl") {
		return time.Time{}, nil
	} else if t.life <= 0 {
		return time.Time{}, badInput("--ttl must be above zero: leave it out for a token that lasts as long as your own")
	}
	now, err := admin.Time.Call(ctx, s.Client, admin.None{})
	return now.At.Add(time.Duration(t.life)), err
}

// printContext prints a context file for this cluster whose only credential is token.
func (s session) printContext(token string) error {
	return json.NewEncoder(s.cmd.OutOrStdout()).Encode(cluster.Context{
		Admin: s.cluster.Admin, Gateways: s.cluster.Gateways, Domain: s.cluster.Domain,
		Credentials: rpc.Credentials{Token: token, Pin: s.cluster.Credentials.Pin},
	})
}

func listTokens(ctx context.Context, s session, _ []string) error {
	tokens, err := admin.ListTokens.Call(ctx, s.Client, admin.None{})
	if err != nil {
		return err
	}
	return show(s, tokens, func(w io.Writer) {
		printTable(w, "NAME\tROLE\tFLEET\tCREATED\tBY\tEXPIRES", tokens, func(t admin.Token) []any {
			expires := "never"
			if !t.Expires.IsZero() {
				expires = localTime(t.Expires) + textIf(time.Now().After(t.Expires), " (expired)")
			}
			return []any{t.Name, t.Role, cmp.Or(t.Fleet, "(all)") + textIf(t.Lapsed, " (deleted)"), localTime(t.Created), t.By, expires}
		})
	})
}

func revokeToken(ctx context.Context, s session, args []string) error {
	tokens, err := admin.ListTokens.Call(ctx, s.Client, admin.None{})
	if err != nil {
		return err
	}
	i := slices.IndexFunc(tokens, func(t admin.Token) bool { return t.Name == args[0] })
	if args[0] == admin.RootName {
		return badInput("%s is the cluster's own token, and cannot be revoked", args[0])
	} else if i < 0 {
		return badInput("there is no token named %q", args[0])
	}
	if _, err := admin.DeleteToken.Call(ctx, s.Client, admin.Token{Name: args[0], Hash: tokens[i].Hash}); err != nil {
		return err
	}
	return say(s, tokens[i], "%s: revoked", args[0])
}
