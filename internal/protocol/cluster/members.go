package cluster

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
)

// Member is a process that has announced itself. It may have died since.
type Member struct {
	Name string `json:"name"`
	// Addr serves the Peers audience, or S3 for a store.
	Addr string `json:"addr"`
	Host string `json:"host"`
	PID  int    `json:"pid"`
	// Build is its version of Sluice.
	Build string `json:"build,omitempty"`
	// Protocol is the newest that it speaks. One of protocol 6 leaves it out.
	Protocol int `json:"protocol,omitempty"`
	// Listens has the addresses at which any of its ports, or its nodes', can be reached: prefixes, with spaces between.
	Listens string `json:"listens,omitempty"`
	// Dir is the process's local data, if it has any.
	Dir string `json:"dir,omitempty"`
	// Machine is as proc.Machine returns it.
	Machine string `json:"machine,omitempty"`
	// Zone, if a host has one, names the machines that may be lost together with it.
	Zone string `json:"zone,omitempty"`
}

// Leader names the leading controller.
type Leader struct {
	Member
	// AdminAddr serves the Admin audience.
	AdminAddr string `json:"adminAddr"`
	// Epoch rises with each change of leader.
	Epoch uint64 `json:"epoch"`
	// Cluster is the Config's Identity.
	Cluster string `json:"cluster,omitempty"`
}

// FindLeader returns the controller that last led, or bucket.ErrNotFound if none ever has.
func FindLeader(ctx context.Context, s record.Store) (Leader, error) {
	found, err := record.Read[Leader](ctx, s, LeaderKey)
	return found.Value, err
}

// Announce records m under a role's prefix, in place of any earlier process of that name.
func Announce(ctx context.Context, s record.Store, prefix string, m Member) error {
	current, err := record.Swap(ctx, s, prefix+m.Name, record.Record[Member]{}, m)
	for errors.Is(err, record.ErrConflict) {
		current, err = record.Swap(ctx, s, prefix+m.Name, current, m)
	}
	return err
}

// Forget deletes and returns the hosts, gateways and controllers of a name that do not answer, or
// whose records are damaged. One that is still there joins again when it is next started.
func Forget(ctx context.Context, c Config, name string) ([]Member, error) {
	c, objects, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	var forgotten []Member
	for _, prefix := range []string{HostsPrefix, GatewaysPrefix, ControllersPrefix} {
		found, err := record.Read[Member](ctx, record.Store{Bucket: objects, Clock: clock.System()}, prefix+name)
		if errors.Is(err, bucket.ErrNotFound) || err == nil && c.isRunning(ctx, prefix, found.Value) {
			continue
		}
		if err == nil || errors.Is(err, record.ErrDamaged) {
			err = objects.Delete(ctx, prefix+name)
		}
		if err != nil {
			return forgotten, err
		}
		found.Value.Name = name // A damaged record has none.
		forgotten = append(forgotten, found.Value)
	}
	return forgotten, nil
}

const identityPath = "/identity"

// MountIdentity lets peers ask which member listens at an address.
func MountIdentity(mux *http.ServeMux, prefix, name string) {
	rpc.Handle(mux, identityPath, func(context.Context, struct{}) (string, error) { return prefix + name, nil })
}

// isRunning reports whether m itself answers, and not another process that has since got its address.
func (c Config) isRunning(ctx context.Context, prefix string, m Member) bool {
	const patience = 3 * time.Second
	if c.ping(ctx, m, patience) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	identity, err := c.identityAt(ctx, m.Addr)
	return err != nil || identity == prefix+m.Name
}

// ping fails unless a member answers.
func (c Config) ping(ctx context.Context, m Member, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	client := rpc.NewClient(c.Credentials(Peers))
	defer client.Close()
	body, err := client.Stream(ctx, m.Addr, "/healthz", nil)
	if err != nil {
		return err
	}
	return body.Close()
}

const parallelReads = 64

// Roster follows the members under one prefix. It is for one goroutine at a time.
type Roster struct {
	Store  record.Store
	Prefix string
	known  map[string]record.Record[Member]
}

// Members returns the members in order of name. It costs one listing, and one
// read for each that has changed since the last call. A damaged record hides only its own member.
func (r *Roster) Members(ctx context.Context) ([]Member, error) {
	listed, err := r.Store.List(ctx, r.Prefix, "")
	if err != nil {
		return nil, err
	}
	records := make([]record.Record[Member], len(listed))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for i, info := range listed {
		if records[i] = r.known[info.Key]; records[i].ETag != "" && records[i].ETag == info.ETag {
			continue
		}
		group.Go(func() (err error) {
			switch records[i], err = record.Read[Member](ctx, r.Store, info.Key); {
			case errors.Is(err, record.ErrDamaged):
				slog.Error("leaving out a member: run `sluice cluster forget` with its name, and start it again", "err", err)
				records[i].ETag = info.ETag
			case !errors.Is(err, bucket.ErrNotFound):
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.known = make(map[string]record.Record[Member], len(listed))
	members := make([]Member, len(listed))
	for i, found := range records {
		r.known[listed[i].Key], members[i] = found, found.Value
	}
	return slices.DeleteFunc(members, func(m Member) bool { return m.Name == "" }), nil
}
