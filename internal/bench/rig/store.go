package rig

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
)

// lentStore is the name of a Store.
const lentStore = "store"

// Store is a `sluice store` of the running program, which a cluster of any commit can use as its S3.
type Store struct {
	*role
	root bucket.Config
}

// StartStore returns once the store answers. The caller must Stop it.
func StartStore(ctx context.Context, dir string, flags ...string) (*Store, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	addr, err := ReserveAddress()
	if err != nil {
		return nil, err
	}
	config, configFile := cluster.New(bucket.Config{}, "localhost", false), filepath.Join(dir, "cluster.json")
	// Under a prefix, it lists itself where no other commit has to read the record.
	config.Store.Endpoints, config.Store.Prefix = []string{config.StoreURL(addr)}, "store/"
	client, err := store.NewClient(config.Store)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700), cluster.WriteFile(configFile, config)); err != nil {
		return nil, err
	}
	command := exec.Command(program, append([]string{
		"store", "--name", lentStore, "--cluster", configFile, "--dir", filepath.Join(dir, "data"), "--listen", addr,
	}, flags...)...)
	started, err := startRole(ctx, command, filepath.Join(dir, "store.log"), syscall.SIGTERM, func(ctx context.Context) error {
		_, err := client.Stats(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Store{started, config.Store}, nil
}

// UpFlags returns the arguments and the environment that make `sluice up` use the store.
func (s *Store) UpFlags() (args, env []string) {
	return []string{"--s3-endpoint", s.root.Endpoints[0], "--s3-bucket", s.root.Bucket},
		[]string{"SLUICE_S3_ACCESS_KEY=" + s.root.AccessKey, "SLUICE_S3_SECRET_KEY=" + s.root.SecretKey}
}
