package role

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"path/filepath"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
)

// Store is one process of Sluice's own object store.
type Store struct {
	Dir    string
	Faults store.Faults
}

// Run serves until ctx ends.
func (s Store) Run(ctx context.Context, c Common) error {
	return run(ctx, c, func(p *process) error {
		secure, err := p.cluster.Credentials(cluster.Storage).ServerTLS()
		if err != nil {
			return err
		}
		if p.self.Dir, err = filepath.Abs(s.Dir); err != nil {
			return err
		}
		root := p.cluster.Store
		processes, err := bucket.OpenAdmin(root)
		if err != nil {
			return err
		}
		halt := func(ctx context.Context) error {
			_, err := processes.Call(ctx, http.MethodPost, wire.HaltPath, nil)
			return err
		}
		p.Go(func() error {
			return store.Serve(p.ctx, p.listener, store.Config{
				Dir: p.self.Dir, Bucket: root.Bucket, AccessKey: root.AccessKey, SecretKey: root.SecretKey,
				Faults: s.Faults, Worth: cluster.WorthPrefixes(), Prefix: root.Prefix, Processes: len(root.Endpoints), Halt: halt,
				SecretKeys: p.storeSecretKeys, Keyring: func() ([]byte, error) { return json.Marshal(p.cluster.Keyring()) },
				TLS: secure, Log: slog.Default(), Metrics: p.metrics, OnServing: p.ready.set,
			})
		})
		// Joining only lists the process, so a store goes on without it.
		if err := p.announce(cluster.StoresPrefix); err != nil && p.ctx.Err() == nil {
			slog.Error("cannot join the cluster", "err", err)
		}
		return nil
	})
}

func (p *process) storeSecretKeys() (secrets []string) {
	for _, k := range p.cluster.Keys() {
		secrets = append(secrets, k.SecretKey)
	}
	return secrets
}
