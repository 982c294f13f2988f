package overwrite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// Imported checks and migrates an ordinary SQLite file where it is, and returns it as a cell's next content.
func (w *Writer) Imported(ctx context.Context, k *kernel.Live, terms cellops.ImportTerms, file celldb.Spool, size int64) (Content, error) {
	rules := celldb.ImportRules{Migrations: k.App.Migrations, Unended: k.Unended, Had: terms.Migrations, Schemas: terms.Schemas, Force: terms.Force}
	rules.Ahead = func(migrations int) (celldb.Shape, error) { return w.Shapes.ahead(ctx, terms, migrations) }
	size, wake, err := cellfile.Import(ctx, k.Pool, file, size, rules)
	if err != nil {
		return Content{}, ImportRefusal(err)
	}
	return Content{File: io.NewSectionReader(file, 0, size), Wake: wake, Key: terms.Key, MayRepeat: terms.MayRepeat, Receipt: reply.Overwritten}, nil
}

// ImportRefusal tells a failure of the node's disk from a fault of the file.
func ImportRefusal(err error) error {
	switch {
	case errors.Is(err, errNoGuide):
		return command.Refuse(http.StatusServiceUnavailable, err)
	case errors.As(err, new(*fs.PathError)):
		return command.Refuse(http.StatusInsufficientStorage, fmt.Errorf("the node's disk cannot take the file: %w", err))
	case errors.Is(err, celldb.ErrUnfit):
		return command.Refuse(http.StatusBadRequest, fmt.Errorf("%w; --force imports it all the same", err))
	}
	return command.Refuse(http.StatusBadRequest, err)
}
