package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	protocol "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/samples"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func clusterFileOf(c *testcluster.Cluster) cluster.Config {
	return testkit.Must(cluster.ReadConfig(filepath.Join(filepath.Dir(c.Rig.Context), "cluster.json")))
}

func TestARotationFailsNoRequestAndShutsTheOldSecretOut(t *testing.T) {
	t.Parallel()
	c, ada := testcluster.Start(t, rig.Options{Args: []string{"--tls"}}), filepath.Join(t.TempDir(), "ada.json")
	c.Apply("name: notes")
	secret := c.Rig.Command(c.Context(), "secret", "set", fleet, "KEY")
	secret.Stdin = strings.NewReader("sealed before")
	c.Must(secret.Run())
	c.ServeNotes(4) // So many use a relay.
	fleets := []string{fleet}
	if sandbox.Check() == nil {
		c.Run("preview", "create", fleet, "pr", testcluster.Notes(t, "v1"), "--wait")
		fleets = append(fleets, "pr."+fleet)
	}
	c.Must(os.WriteFile(ada, []byte(c.Run("token", "create", "ada", "--role", "admin")), 0o600))
	old, load := clusterFileOf(c), c.StartLoad(fleet, 200, traffic.Standard(100))

	c.Run("cluster", "rotate", "--key", "job-1")
	rotated := clusterFileOf(c)
	if c.Run("cluster", "rotate", "--key", "job-1"); rotated.Secret == old.Secret || clusterFileOf(c).Secret != rotated.Secret {
		t.Error("two commands with one key did not change the secret once")
	}
	if _, err := testkit.Must(bucket.Open(withPin(old.Store, rotated.Store.Pin))).Get(c.Context(), cluster.IdentityKey); !errors.Is(err, bucket.ErrRefused) {
		t.Errorf("the store's old key got %v", err)
	}
	for addr, audience := range audiences(c) {
		stale := rpc.Credentials{Token: old.Credentials(audience).Token, Pin: rotated.Credentials(audience).Pin}
		// A node that has ended since it was listed refuses nobody, and serves nobody.
		_, err := rpc.NewClient(stale).Stream(c.Context(), addr, "/metrics", nil)
		if refusal, answered := errors.AsType[*rpc.Error](err); err == nil || answered && refusal.Status != http.StatusUnauthorized {
			t.Errorf("the old token of %s got %v at %s", audience, err, addr)
		}
	}
	for _, name := range fleets {
		if answer := c.Do(testcluster.Request{Fleet: name, Method: http.MethodPost, Path: "/ada/notes", Body: "a note"}); answer.Status != http.StatusCreated {
			t.Errorf("%s answers %+v", name, answer)
		}
	}
	// Her context file has the old pin, and the new nodes need the secret that the old key sealed.
	c.Run("--context", ada, "deploy", fleet, testcluster.Notes(t, "v2"), "--accept", "all", "--wait")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
	c.Restart()
	if trail := c.Run("audit"); !strings.Contains(trail, "root: cluster rotate has taken step 3 of 3") {
		t.Errorf("the audit trail is\n%s", trail)
	}
}

func withPin(store bucket.Config, pin string) bucket.Config {
	store.Pin = pin
	return store
}

// audiences returns that of each port that takes a token.
func audiences(c *testcluster.Cluster) map[string]cluster.Audience {
	operator, found := testkit.Must(cluster.ReadContext(c.Rig.Context)), map[string]cluster.Audience{}
	client := admin.NewClient(operator)
	for _, addr := range operator.Admin {
		found[addr] = cluster.Admin
	}
	for _, p := range testkit.Must(rig.JSON[[]protocol.Process](c.Context(), c.Rig.CLI, "ps")) {
		if p.Role == "node" {
			found[p.Addr] = cluster.Nodes(testkit.Must(admin.Describe.Call(c.Context(), client, admin.Ref{Fleet: p.Fleet})).ID)
		} else if p.Role != "store" {
			found[p.Addr] = cluster.Peers
		}
	}
	return found
}

// Each machine has its own cluster file. At each step the command is killed when half of them have the new version, and every role then crashes.
func TestARotationSurvivesCrashesAtEachStep(t *testing.T) {
	t.Parallel()
	s, dir := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true}), t.TempDir()
	for i, role := range []string{"store", "gateway", "controller", "controller", "supervisor", "supervisor"} {
		s.Add(role, fmt.Sprint("m", i), "--cluster", filepath.Join(dir, fmt.Sprint(i)))
	}
	s.Must(s.Init())
	for i := range s.Machines {
		s.Must(cluster.WriteFile(filepath.Join(dir, fmt.Sprint(i)), clusterFileOf(s.Cluster)))
	}
	s.Join(s.Machines...)
	s.ServeNotes(2)
	old, load := clusterFileOf(s.Cluster), s.StartLoad(fleet, 50, traffic.Load{Rate: 30, Writes: 0.5, Keyed: 0.5})
	copyTo := func(machines string) string {
		return fmt.Sprintf(`for m in %s; do cp "$SLUICE_CLUSTER" %[2]s/new && mv %[2]s/new %[2]s/$m; done`, machines, dir)
	}
	for i, step := range []struct{ word, half string }{{"next", "0 2 4"}, {"previous", "1 3 4"}, {"retired", "0 2 5"}} {
		script := fmt.Sprintf(`if grep -q '"%s"' "$SLUICE_CLUSTER"; then %s; kill -9 $PPID; else %s; fi`, step.word, copyTo(step.half), copyTo("0 1 2 3 4 5"))
		if _, err := s.Rig.Run(s.Context(), "cluster", "rotate", "--distribute", script); err == nil || clusterFileOf(s.Cluster).Step() != cluster.Step(i+1) {
			t.Fatalf("the command did not die at step %d: %v", i+1, err)
		}
		for _, m := range s.Machines {
			m.Kill()
			m.Start()
		}
		load.AwaitEveryCell()
	}
	offered := clusterFileOf(s.Cluster).Secret
	s.Run("cluster", "rotate", "--distribute", copyTo("0 1 2 3 4 5"))
	if now := clusterFileOf(s.Cluster); now.Secret == old.Secret || now.Secret != offered || len(now.Retired) != 1 {
		t.Errorf("four runs of one rotation retired %d secrets", len(now.Retired))
	}
	load.Stop()
	for _, host := range s.Of("supervisor") {
		host.Crash()
		host.WipeDisk()
		host.Start()
	}
	s.Must(load.ReadBack(s.Context(), nil, 16))
	s.Must(check.Verify(load.Record()).Err())
}

func TestARotationChangesABucketsKeysOnceTheyWork(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	server := storetest.SeaweedFS(t)
	c := testcluster.Start(t, testcluster.OnBucket(server.Foreign))
	c.ServeNotes(1)
	old := filepath.Join(t.TempDir(), "old.json")
	c.Must(cluster.WriteFile(old, clusterFileOf(c)))
	rotate := func(secretKey string) (string, error) {
		cmd := c.Rig.Command(c.Context(), "cluster", "rotate", "--new-s3-keys")
		cmd.Env = append(cmd.Env, "SLUICE_S3_ACCESS_KEY="+server.Spare.AccessKey, "SLUICE_S3_SECRET_KEY="+secretKey)
		output, err := cmd.CombinedOutput()
		return string(output), err
	}
	if output, err := rotate("mistyped"); err == nil || !strings.Contains(output, "does not take the new keys") || clusterFileOf(c).Step() != cluster.Offered {
		t.Fatalf("with a wrong key: %v\n%s", err, output)
	}
	if output, err := rotate(server.Spare.SecretKey); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// The bucket still takes the old key.
	if _, err := c.Rig.Run(c.Context(), "controller", "--cluster", old, "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"); err == nil || !strings.Contains(err.Error(), "change of its secret") {
		t.Errorf("a controller with the old file: %v", err)
	}
	server.Revoke()
	testcluster.Await(c, func() (int, error) { return c.Do(post("/ada/notes", "a note", nil)).Status, nil }, func(status int) bool { return status == http.StatusCreated })
}

func TestANodeOfTheLastReleaseServesThroughARotation(t *testing.T) {
	t.Parallel()
	p := servePayments(t, appOfLastRelease(t, "payments"))
	before := clusterFileOf(p.Cluster).Keyring()
	p.Run("cluster", "rotate")
	if clusterFileOf(p.Cluster).Keyring() == before {
		t.Error("the keys are the same")
	}
	p.pay("ann", "bob", "1")
	p.awaitLog("bob", "got", "1")
}

func TestARotationSealsFleetsSecretsAnewAndRestartsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes")
	setSecret := func(value string, args ...string) {
		secret := c.Rig.Command(c.Context(), append([]string{"secret", "set", fleet, "KEY"}, args...)...)
		secret.Stdin = strings.NewReader(value)
		c.Must(secret.Run())
	}
	setSecret("private")
	setSecret("shared", "--previews")
	c.Run("deploy", fleet, testcluster.Notes(t, "v1"), "--wait")
	want := map[string]string{fleet: "private"}
	if sandbox.Check() == nil {
		c.Run("preview", "create", fleet, "pr", testcluster.Notes(t, "v1"), "--wait")
		want["pr."+fleet] = "shared"
	}
	open := func() record.Store {
		return record.Store{Bucket: testkit.Must(bucket.Open(clusterFileOf(c).Store)), Clock: clock.System()}
	}
	read := func(name string) protocol.Fleet {
		return testkit.Must(record.Read[protocol.Fleet](c.Context(), open(), protocol.Key(name))).Value
	}
	type sampleIndex struct{ Samples protocol.Sealed }
	id := read(fleet).ID
	readIndex := func() (record.Record[sampleIndex], error) {
		c.Do(testcluster.Request{Fleet: fleet, Method: http.MethodPost, Path: "/ada/notes", Body: "a note"})
		return record.Read[sampleIndex](c.Context(), open(), cluster.DataPrefix(id)+samples.IndexKey)
	}
	testcluster.Await(c, func() (bool, error) { _, err := readIndex(); return err == nil, nil }, func(stored bool) bool { return stored })
	old, node := protocol.NewVault(clusterFileOf(c)), c.Do(testcluster.Request{Fleet: fleet, Path: "/ada/notes"}).Header.Get("Sluice-Node")

	c.Run("cluster", "rotate")
	file := clusterFileOf(c)
	file.Retired = nil
	onlyNew := protocol.NewVault(file)
	check := func() {
		for name, value := range want {
			f := read(name)
			if len(f.Releases) != 1 {
				t.Errorf("%s has %d releases", name, len(f.Releases))
			}
			for _, config := range []protocol.Config{f.Config, f.Newest().Config} {
				_, refusal := old.Environ(f.ID, config)
				if opened, err := onlyNew.Environ(f.ID, config); opened["KEY"] != value || refusal == nil {
					t.Errorf("%s: the new key gives %v and %v, and the old one %v", name, opened, err, refusal)
				}
			}
		}
	}
	check()
	if err := onlyNew.OpenValue(id, samples.IndexKey, testkit.Must(readIndex()).Value.Samples, new(any)); err != nil {
		t.Errorf("the index of the samples: %v", err)
	}
	setSecret("private")
	setSecret("shared", "--previews")
	check()
	if parent := read(fleet); len(want) > 1 && !reflect.DeepEqual(read("pr."+fleet).Config.Shared, parent.ForPreviews) {
		t.Error("the preview's copy differs from its parent's")
	}
	if now := c.Do(testcluster.Request{Fleet: fleet, Path: "/ada/notes"}).Header.Get("Sluice-Node"); now != node {
		t.Errorf("%s has replaced %s", now, node)
	}
}
