package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// The endpoints that delete or import a cell. A repeat would destroy what was written in between, so a client
// sends a key wherever the controller and the node take one, and otherwise sends the call at most once.
const (
	importPath                         = "/v1/cells/import"
	deleteCell Endpoint[CellRef, None] = "/v1/cells/delete"

	// These take a key. They are apart because a controller of protocol 3 would ignore it.
	importOncePath                              = "/v1/cells/import-once"
	deleteCellOnce Endpoint[cellDeletion, None] = "/v1/cells/delete-once"

	takesKeys Endpoint[keyQuery, bool] = "/v1/cells/takes-keys"
)

// cellDeletion has a key, under which it takes effect once.
type cellDeletion struct {
	CellRef
	Key string `json:"key"`
	// MayRepeat is as in a cellops.Statement.
	MayRepeat bool `json:"mayRepeat,omitempty"`
}

// keyQuery asks about the node that holds a cell. It is no CellRef, since it reads nothing of the cell and needs no event.
type keyQuery struct {
	Ref
	Pin
	Cell string `json:"cell"`
}

// ImportOptions allow for a cell that is not empty, and for a file that does not fit the app.
type ImportOptions struct {
	Replace, Force bool
	// Key, unless it is empty, keeps a repeat within ten minutes from having any effect.
	Key string
}

// Import makes a SQLite file the content of a cell.
func (c *Client) Import(ctx context.Context, cell CellRef, file *io.SectionReader, options ImportOptions) (err error) {
	given := options.Key != ""
	if !given {
		if options.Key, err = c.ownKey(ctx, cell); err != nil {
			return err
		}
	}
	query := cellops.ImportTerms{Cell: cell.Cell, Replace: options.Replace, Force: options.Force, Key: options.Key, MayRepeat: given}.Query()
	query.Set("fleet", cell.Fleet)
	query.Set("id", cell.ID)
	query.Set(callParameter, rand.Text())
	post := func(ctx context.Context, addr, path string) error {
		return c.post(ctx, addr, path+"?"+query.Encode(), io.NewSectionReader(file, 0, file.Size()))
	}
	if options.Key == "" {
		return c.do(ctx, func(ctx context.Context, addr string) error { return atMostOnce(post(ctx, addr, importPath)) })
	}
	return sayingDoubt(c.doOnce(ctx, func(ctx context.Context, addr string) error {
		return keyNeeds(newController, post(ctx, addr, importOncePath))
	}))
}

// DeleteCell empties a cell.
func (c *Client) DeleteCell(ctx context.Context, cell CellRef) error {
	key, err := c.ownKey(ctx, cell)
	if err != nil {
		return err
	}
	if key != "" {
		return c.deleteUnderKey(ctx, cellDeletion{CellRef: cell, Key: key})
	}
	path := newCall(string(deleteCell))
	return c.do(ctx, func(ctx context.Context, addr string) error {
		return atMostOnce(rpc.Command(ctx, c.rpc, addr, path, cell))
	})
}

// DeleteCellOnce is DeleteCell under a key, which keeps a repeat within ten minutes from having any effect.
func (c *Client) DeleteCellOnce(ctx context.Context, cell CellRef, key string) error {
	return c.deleteUnderKey(ctx, cellDeletion{CellRef: cell, Key: key, MayRepeat: true})
}

func (c *Client) deleteUnderKey(ctx context.Context, d cellDeletion) error {
	path := newCall(string(deleteCellOnce))
	return sayingDoubt(c.doOnce(ctx, func(ctx context.Context, addr string) error {
		_, err := deleteCellOnce.attempt(ctx, c, addr, path, d)
		return keyNeeds(newController, err)
	}))
}

// ownKey returns a key for one call about a cell, or nothing if the leader or the cell's node is too old to take one.
func (c *Client) ownKey(ctx context.Context, cell CellRef) (string, error) {
	takes, err := takesKeys.Call(ctx, c, keyQuery{cell.Ref, cell.Pin, cell.Cell})
	switch {
	case takes:
		return rand.Text(), nil
	case isUnknownPath(err):
		return "", nil
	}
	return "", err
}

// sayingDoubt makes sure that an error says so if its call is in doubt.
func sayingDoubt(err error) error {
	if InDoubt(err) && !isRefusal(err) {
		return fmt.Errorf("%w; it may or may not have taken effect", err)
	}
	return err
}

const (
	newController = "the leading controller to be upgraded"
	newNode       = "the app to be rebuilt with this version of Sluice"
)

// keyNeeds explains the answer of a process that does not know the paths that take a key.
func keyNeeds(what string, err error) error {
	if refusal, refused := errors.AsType[*rpc.Error](err); refused && refusal.Status == http.StatusNotFound && strings.Contains(refusal.Message, "page not found") {
		return &rpc.Error{Status: http.StatusPreconditionFailed, Message: "--key needs " + what + "; nothing was changed"}
	}
	return err
}

var errNoKey = invalid("this call needs a key that is the same in each attempt")

func (s *server) mountOverwrites() {
	serve(s, takesKeys, looks(Admin).orPreviewToken(ownPreview), func(ctx context.Context, q keyQuery) (bool, error) {
		return atHolder(ctx, s, CellRef{q.Ref, q.Pin, cellops.Target{Cell: q.Cell}}, func(ctx context.Context, n cellops.Node) (bool, error) {
			err := n.TakesKeys(ctx)
			if isUnknownPath(err) {
				return false, nil
			}
			return err == nil, err
		})
	})
	serve(s, deleteCell, acts(Admin, "cell delete"), func(ctx context.Context, c CellRef) (None, error) {
		return atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (None, error) {
			return None{}, atMostOnce(n.Delete(ctx, c.Cell))
		})
	})
	serve(s, deleteCellOnce, acts(Admin, "cell delete"), func(ctx context.Context, d cellDeletion) (None, error) {
		if d.Key == "" {
			return None{}, errNoKey
		}
		return atHolder(ctx, s, d.CellRef, func(ctx context.Context, n cellops.Node) (None, error) {
			return None{}, keyNeeds(newNode, n.DeleteOnce(ctx, cellops.Deletion{Cell: d.Cell, Key: d.Key, MayRepeat: d.MayRepeat}))
		})
	})
	for _, path := range []string{importPath, importOncePath} {
		serveUpload(s, path, acts(Admin, "cell import").orPreviewToken(ownPreview), cellsPatience, parseImport, s.importCell)
	}
}

func (s *server) importCell(ctx context.Context, c cellImport, file io.Reader) error {
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	c.terms.Migrations = len(f.Progress.Migrations)
	_, err = atHolder(ctx, s, c.CellRef, func(ctx context.Context, n cellops.Node) (None, error) {
		err := n.Import(ctx, c.terms, file)
		if c.terms.Key != "" {
			return None{}, keyNeeds(newNode, err)
		}
		return None{}, atMostOnce(err)
	})
	return err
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
