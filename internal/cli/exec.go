package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func cellExecCommand(g *globals) *cobra.Command {
	var key keyFlag
	cmd := oneCellCommand(g, "exec FLEET CELL SQL", "Run one statement that writes, to repair a cell", func(ctx context.Context, s session, cell admin.CellRef, args []string) error {
		if cell.SQL = args[0]; !utf8.ValidString(cell.SQL) { // JSON would quietly change it.
			return badInput("the statement is not UTF-8")
		}
		order := admin.CellStatement{CellRef: cell, Key: cmp.Or(string(key), rand.Text()), MayRepeat: key != ""}
		effect, err := admin.ExecCell.Call(ctx, s.Client, order)
		if err != nil {
			return orRepeat(err, order.Key)
		}
		return say(s, effect, "%s: %s", printable(cell.Cell), describeEffect(effect))
	})
	key.add(cmd, "within ten minutes")
	return cmd
}

func describeEffect(e cellops.Effect) string {
	return fmt.Sprintf("%d row%s changed%s", e.Rows, textIf(e.Rows != 1, "s"), textIf(e.Repeated, ", by an earlier attempt"))
}

// orRepeat adds the way on to an error that leaves it open whether a command under a key has changed its cell.
func orRepeat(err error, key string) error {
	if !admin.InDoubt(err) {
		return err
	}
	return fmt.Errorf("%w; it may or may not have taken effect: within ten minutes, it is safe to repeat with --key %q", err, key)
}
