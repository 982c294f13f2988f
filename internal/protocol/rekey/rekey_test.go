package rekey

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/mutant"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

// versions returns a cluster file before a rotation, and at each of its steps.
func versions() [4]cluster.Config {
	first := cluster.New(bucket.Config{}, "localhost", true)
	first.Store.Endpoints = []string{"https://127.0.0.1:1"} // It is never called.
	offered := first.Offer(cluster.Key{Secret: cluster.NewSecret(), AccessKey: first.Store.AccessKey, SecretKey: cluster.NewSecret()})
	return [4]cluster.Config{first, offered, offered.Advance(), offered.Advance().Advance()}
}

func running(t *testing.T, file cluster.Config) cluster.Config {
	c, _, err := file.Connect(t.Context())
	return testkit.Must(c, err)
}

func serve(t *testing.T, c rpc.Credentials, mux *http.ServeMux) (addr string) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	rpc.HandleCommand(mux, "/ping", func(context.Context, struct{}) error { return nil })
	go func() { _ = rpc.Serve(t.Context(), listener, c, mux) }()
	return listener.Addr().String()
}

func ping(t *testing.T, c rpc.Credentials, addr string) error {
	client := rpc.NewClient(c)
	defer client.Close()
	return rpc.Command(t.Context(), client, addr, "/ping", struct{}{})
}

func TestProcessesThatAreOneStepApartUnderstandEachOther(t *testing.T) {
	files := versions()
	for _, audience := range []cluster.Audience{cluster.Peers, cluster.Admin, cluster.Nodes("id"), cluster.Relays("id")} {
		both := []cluster.Config{running(t, files[0]), running(t, files[0])}
		addrs := []string{serve(t, both[0].Credentials(audience), http.NewServeMux()), serve(t, both[1].Credentials(audience), http.NewServeMux())}
		line := rpc.NewClient(both[0].Credentials(audience)).Line(addrs[1])
		for step, file := range files {
			for _, ahead := range both {
				testkit.Must(ahead.Adopt(file))
				for i, caller := range both {
					if err := ping(t, caller.Credentials(audience), addrs[1-i]); err != nil {
						t.Errorf("%s, step %d, from process %d: %v", audience, step, i, err)
					}
				}
				if err := rpc.CommandOn(t.Context(), line, "/ping", struct{}{}); err != nil {
					t.Errorf("%s, step %d, on an open line: %v", audience, step, err)
				}
			}
		}
		old := files[0].Credentials(audience)
		if impostor := serve(t, files[1].Credentials(audience), http.NewServeMux()); !rpc.IsStranger(ping(t, both[0].Credentials(audience), impostor)) {
			t.Errorf("%s: a server with the old key is trusted", audience)
		}
		if old.Pin = files[3].Credentials(audience).Pin; !rpc.IsStranger(ping(t, old, addrs[0])) {
			t.Errorf("%s: the old token is accepted", audience)
		}
	}
}

func TestAProcessIgnoresAFileThatLacksItsSecret(t *testing.T) {
	files := versions()
	for name, c := range map[string]struct{ has, finds cluster.Config }{
		"another cluster's": {files[0], versions()[0]}, "a step is skipped": {files[1], files[3]}, "the old file is put back": {files[2], files[0]},
	} {
		process := running(t, c.has)
		if _, err := process.Adopt(c.finds); err == nil || process.Keyring() != c.has.Keyring() {
			t.Errorf("%s: it was adopted", name)
		}
	}
}

func TestWhatAnyStepSealsOpensAtEveryLaterOne(t *testing.T) {
	first := versions()
	again := first[3].Offer(cluster.Key{Secret: cluster.NewSecret()}).Advance().Advance()
	files := append(first[:], again)
	for i, sealer := range files {
		config := fleet.Config{Secrets: map[string]fleet.Sealed{"KEY": fleet.NewVault(sealer).Seal("id", "KEY", "value")}}
		openers := files[i:]
		if sealer.Step() == cluster.Switched { // The next leader may be a step behind.
			openers = files[i-1:]
		}
		for _, opener := range openers {
			if env, err := fleet.NewVault(opener).Environ("id", config); env["KEY"] != "value" {
				t.Errorf("sealed under version %d: %v", i, err)
			}
		}
	}
	last := string(testkit.Must(json.Marshal(first[3])))
	if strings.Contains(last, first[0].Secret) || strings.Contains(last, first[0].Store.SecretKey) {
		t.Error("the last file has an old secret")
	}
	if _, err := fleet.NewVault(first[0]).Environ("id", fleet.Config{Secrets: map[string]fleet.Sealed{"KEY": fleet.NewVault(first[3]).Seal("id", "KEY", "v")}}); err == nil {
		t.Error("the old secret opens what is sealed afterwards")
	}
}

func TestAPreviewGetsOnlyItsOwnKeys(t *testing.T) {
	c, grant := running(t, versions()[1]), wire.Grant{Prefix: "data/id/", Quota: 100}
	if keys := (Node{FleetID: "id", Grant: grant.AccessKey(), Confined: true}).Keys(c); keys.Store.SecretKey != grant.Secret(c.Store.SecretKey) {
		t.Errorf("on Sluice's store it gets %+v", keys.Store)
	}
	if keys := (Node{FleetID: "id", Confined: true}).Keys(c); keys.Store.SecretKey != "" || keys.Relays.Token != "" {
		t.Errorf("on S3 it gets %+v", keys)
	}
	if relays := string(testkit.Must(json.Marshal(Node{FleetID: "id"}.Keys(c).Relays))); strings.Contains(relays, "seed") {
		t.Errorf("a node could pose as a host: %s", relays)
	}
}

func TestKeysThatArriveLateUndoNoLaterOnes(t *testing.T) {
	files, mux := versions(), http.NewServeMux()
	host, node := running(t, files[1]), Node{FleetID: "id"}
	config := launch.Config{}.With(node.Keys(files[1])).Following()
	config.MountKeys(mux)
	node.Addr = serve(t, config.Credentials, mux)
	err := launch.Rekey(t.Context(), rpc.NewClient(host.Credentials(cluster.Nodes("id"))), node.Addr, func() launch.Keys {
		testkit.Must(host.Adopt(files[2]))
		if lags := PassOn(t.Context(), host, []Node{node}); len(lags) > 0 {
			t.Fatal(lags)
		}
		return node.Keys(files[1])
	})
	if err == nil || config.Store.Access().SecretKey != files[2].Store.SecretKey {
		t.Errorf("the node took the earlier keys: %v", err)
	}
}

// Without -mutants, this checks only that each edit still applies and compiles.
func TestARotationFailsWithoutEachSafeguard(t *testing.T) {
	var cases []mutant.Case
	for _, m := range []struct{ safeguard, old, new, test string }{
		{"what an earlier secret sealed still opens", "range c.Retired", "range c.Retired[:0]", "TestWhatAnyStepSealsOpensAtEveryLaterOne"},
		{"a process keeps the secret that it uses", "!file.accepts(c.Identity())", "false", "TestAProcessIgnoresAFileThatLacksItsSecret"},
		{"late keys undo no later ones", "old.version != r.Over", "false", "TestKeysThatArriveLateUndoNoLaterOnes"},
		{"no preview gets the store's root key", "n.Confined", "false", "TestAPreviewGetsOnlyItsOwnKeys"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: ".", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
