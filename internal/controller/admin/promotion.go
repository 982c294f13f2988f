package admin

import (
	"bytes"
	"context"
	"io"
	"slices"

	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/program"
)

// downloadPath answers a programQuery with the program, compressed as it is stored.
const downloadPath = "/v1/programs/download"

// programQuery names a fleet too, since a token may read only the programs of its own.
type programQuery struct {
	Ref
	Digest string `json:"digest"`
}

// CopyProgram gives this cluster a program of a fleet, which may be another cluster's. The upload checks its digest.
func (c *Client) CopyProgram(ctx context.Context, from *Client, name, digest string) error {
	if has, err := HasProgram.Call(ctx, c, digest); has || err != nil {
		return err
	}
	var compressed bytes.Buffer
	if err := download(ctx, from, downloadPath, programQuery{Ref{name}, digest}, frames.Limit(&compressed, program.MaxBytes)); err != nil {
		return err
	}
	return c.upload(ctx, digest, func(w io.Writer) error {
		_, err := w.Write(compressed.Bytes())
		return err
	})
}

func (s *server) downloadProgram(ctx context.Context, q programQuery, w io.Writer) error {
	f, err := s.Controller.Fleet(q.Fleet)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(f.Releases, func(r fleet.Release) bool { return r.Digest == q.Digest || r.Config.Assets == q.Digest }) {
		return invalid("no release of %s has the program %.80q", f.Name, q.Digest)
	}
	select {
	case s.uploads <- struct{}{}:
		defer func() { <-s.uploads }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	stored, err := s.store.Get(ctx, cluster.ProgramKey(q.Digest))
	if err != nil {
		return err
	}
	_, err = w.Write(stored.Data)
	return err
}
