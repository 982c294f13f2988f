package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"

	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// Export works on a copy, so that neither a large cell nor a slow reader keeps requests waiting.
func (op *Commands) Export(w http.ResponseWriter, r *http.Request) error {
	ctx := r.Context()
	copying, discardCopy := context.WithCancel(ctx)
	defer discardCopy()
	copied, copiedSize, err := op.copyAt(copying, cellops.ParseExport(r.URL.Query()))
	if err != nil {
		return err
	}
	spool, err := op.copier.NewSpool(ctx)
	if err != nil {
		return err
	}
	size, err := op.kernel.Pool.Export(ctx, io.NewSectionReader(copied, 0, copiedSize), spool)
	if err != nil {
		return err
	}
	discardCopy() // The reader may be slow, and the disk short of room.
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	_, _ = io.Copy(w, io.NewSectionReader(spool, 0, size)) // The caller sees a cut answer as an error.
	return nil
}

// ImportFile checks and migrates the file on disk before it takes the cell's turn. The whole file is one commit.
func (op *Commands) ImportFile(_ http.ResponseWriter, r *http.Request) error {
	ctx, terms, limit := r.Context(), cellops.ParseImport(r.URL.Query()), op.kernel.Limits.CellBytes
	spool, err := op.copier.NewSpool(ctx)
	if err != nil {
		return err
	}
	sum := cellops.FileHash("")
	size, err := io.Copy(spool, io.TeeReader(io.LimitReader(r.Body, limit+1), sum))
	switch {
	case errors.As(err, new(*fs.PathError)):
		return overwrite.ImportRefusal(err)
	case err != nil:
		return err
	case size > limit:
		return command.Refuse(http.StatusRequestEntityTooLarge, fmt.Errorf("the file is over this fleet's limits.cell of %d bytes", limit))
	}
	o, err := op.overwriter.Imported(ctx, op.kernel, terms, spool, size)
	if err != nil {
		return err
	}
	o.Mark = cellops.Mark(sum.Sum(nil))
	return op.overwriter.Transact(ctx, op.kernel, sched.Request, terms.Cell, o, overwrite.UnlessEmpty(terms.Replace))
}
