package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// The endpoints that delete or import a cell. A repeat would destroy what was written in between, so each call has a key.
const (
	importPath                              = "/v1/cells/import-once"
	deleteCell Endpoint[cellDeletion, None] = "/v1/cells/delete-once"
)

// cellDeletion has a key, under which it takes effect once.
type cellDeletion struct {
	CellRef
	Key string `json:"key"`
	// MayRepeat is as in a cellops.Statement.
	MayRepeat bool `json:"mayRepeat,omitempty"`
}

// ImportOptions allow for a cell that is not empty, and for a file that does not fit the app.
type ImportOptions struct {
	Replace, Force bool
	// Key, unless it is empty, keeps a repeat within ten minutes from having any effect.
	Key string
}

// Import makes a SQLite file the content of a cell.
func (c *Client) Import(ctx context.Context, cell CellRef, file *io.SectionReader, options ImportOptions) error {
	query := cellops.ImportTerms{
		Cell: cell.Cell, Replace: options.Replace, Force: options.Force, Key: cmp.Or(options.Key, rand.Text()), MayRepeat: options.Key != "",
	}.Query()
	query.Set("fleet", cell.Fleet)
	query.Set("id", cell.ID)
	query.Set(callParameter, rand.Text())
	return sayingDoubt(c.doOnce(ctx, func(ctx context.Context, addr string) error {
		return c.post(ctx, addr, importPath+"?"+query.Encode(), io.NewSectionReader(file, 0, file.Size()))
	}))
}

// DeleteCell empties a cell.
func (c *Client) DeleteCell(ctx context.Context, cell CellRef) error {
	return c.deleteUnderKey(ctx, cellDeletion{CellRef: cell, Key: rand.Text()})
}

// DeleteCellOnce is DeleteCell under a key, which keeps a repeat within ten minutes from having any effect.
func (c *Client) DeleteCellOnce(ctx context.Context, cell CellRef, key string) error {
	return c.deleteUnderKey(ctx, cellDeletion{CellRef: cell, Key: key, MayRepeat: true})
}

func (c *Client) deleteUnderKey(ctx context.Context, d cellDeletion) error {
	path := newCall(string(deleteCell))
	return sayingDoubt(c.doOnce(ctx, func(ctx context.Context, addr string) error {
		_, err := deleteCell.attempt(ctx, c, addr, path, d)
		return err
	}))
}

// sayingDoubt makes sure that an error says so if its call is in doubt.
func sayingDoubt(err error) error {
	if InDoubt(err) && !isRefusal(err) {
		return fmt.Errorf("%w; it may or may not have taken effect", err)
	}
	return err
}

var errNoKey = invalid("this call needs a key that is the same in each attempt")

func (s *server) mountOverwrites() {
	serve(s, deleteCell, acts(Admin, "cell delete"), func(ctx context.Context, d cellDeletion) (None, error) {
		if d.Key == "" {
			return None{}, errNoKey
		}
		return None{}, s.overwriteAtHolder(ctx, d.CellRef, func(ctx context.Context, n cellops.Node) error {
			return n.Delete(ctx, cellops.Deletion{Cell: d.Cell, Key: d.Key, MayRepeat: d.MayRepeat})
		})
	})
	serveUpload(s, importPath, acts(Admin, "cell import").orPreviewToken(ownPreview), cellsPatience, parseImport, s.importCell)
	s.mountMoves()
}

func (s *server) importCell(ctx context.Context, c cellImport, file io.Reader) error {
	if c.terms.Key == "" {
		return errNoKey
	}
	return s.overwriteAtHolder(ctx, c.CellRef, func(ctx context.Context, n cellops.Node) error {
		terms, err := s.withMigrations(c.terms, c.Fleet)
		if err != nil {
			return err
		}
		return n.Import(ctx, terms, file)
	})
}

// withMigrations sets the terms that are not the client's to choose.
func (s *server) withMigrations(terms cellops.ImportTerms, name string) (cellops.ImportTerms, error) {
	f, err := s.Controller.Fleet(name)
	if err != nil {
		return terms, err
	}
	terms.Migrations, terms.Schemas, terms.AwaitsGuide = len(f.Progress.Migrations), f.Progress.Migrations.Schemas(), f.RollsOutNewestSchema()
	terms.Guide, err = s.Controller.Guide(name)
	return terms, err
}

type cellImport struct {
	CellRef
	terms cellops.ImportTerms
}

func parseImport(r *http.Request) cellImport {
	query := r.URL.Query()
	terms := cellops.ParseImport(query)
	return cellImport{CellRef{Ref{query.Get("fleet")}, Pin{query.Get("id")}, cellops.Target{Cell: terms.Cell}}, terms}
}

// overwriteAtHolder is atHolder for a call that replaces or deletes its cell.
func (s *server) overwriteAtHolder(ctx context.Context, c CellRef, call func(context.Context, cellops.Node) error) error {
	_, err := atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (None, error) { return None{}, call(ctx, n) })
	return err
}
