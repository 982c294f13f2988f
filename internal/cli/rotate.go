package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/rekey"
)

const (
	// lastCallsWait is how long calls that were made with the old secret get to arrive, before it is refused.
	lastCallsWait = 10 * time.Second
	// laggardsQuiet is how long a step may take before the command says what it waits for. Roles read their file every second.
	laggardsQuiet = 3 * time.Second
	laggardsShown = 5
	surveyPause   = time.Second
)

// rotation is a run of `sluice cluster rotate`. The cluster file says how far it has got, so a later run goes on where any other stopped.
type rotation struct {
	session
	path, distribute string
	newS3Keys        bool
	key              keyFlag
	file             cluster.Config
}

func rotateCommand(g *globals) *cobra.Command {
	var r rotation
	var file clusterFile
	timeout := durationFlag(30 * time.Minute)
	cmd := clientCommand(g, "rotate", "Change the cluster's secret, under traffic", func(ctx context.Context, s session, _ []string) (err error) {
		r.session, r.path = s, file.beside(g.contextPath()).name()
		if r.file, err = cluster.ReadConfig(r.path); err != nil {
			return badInput("cannot read the cluster file: %w", err)
		}
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, time.Duration(timeout), errors.New("--timeout has passed"))
			defer cancel()
		}
		if err := r.run(ctx); err != nil && r.underWay() {
			return fmt.Errorf("%w. The cluster serves on: run the command again to go on", err)
		} else if err != nil {
			return err
		}
		return say(s, map[string]string{"cluster": r.path, "pin": r.file.Credentials(cluster.Admin).Pin}, "%s", r.conclusion())
	})
	file.add(cmd)
	r.key.add(cmd, "until the next rotation")
	flags := cmd.Flags()
	flags.StringVar(&r.distribute, "distribute", "", "a shell `command` that copies the file $SLUICE_CLUSTER to every machine; it is run at each of the three steps")
	flags.BoolVar(&r.newS3Keys, "new-s3-keys", false, "also change to the keys in $SLUICE_S3_ACCESS_KEY and $SLUICE_S3_SECRET_KEY")
	flags.Var(&timeout, "timeout", "fail after this long; a later run goes on")
	flags.Bool("wait", true, "has no effect, since the command always waits")
	return cmd
}

func (r *rotation) run(ctx context.Context) error {
	if err := r.begin(ctx); err != nil {
		return err
	}
	for {
		if err := r.spread(ctx); err != nil {
			return err
		}
		switch r.file.Step() {
		case cluster.Settled:
			return os.RemoveAll(r.lastStepMark())
		case cluster.Switched:
			if err := errors.Join(r.rewriteContexts(), atomicfile.Write(r.lastStepMark(), nil, true), clock.Sleep(ctx, clock.System(), lastCallsWait)); err != nil {
				return err
			}
		}
		if err := r.write(r.file.Advance()); err != nil {
			return err
		}
	}
}

// lastStepMark names an empty file that exists until every process has the last step. The cluster file then looks as it does between rotations.
func (r *rotation) lastStepMark() string {
	return fmt.Sprintf("%s.rotating-%.8s", r.path, r.file.Identity())
}

func (r *rotation) underWay() bool {
	_, err := os.Lstat(r.lastStepMark())
	return err == nil || r.file.Step() != cluster.Settled
}

// begin writes the first step's file, unless a rotation is under way or this one has been made.
func (r *rotation) begin(ctx context.Context) error {
	next, file := r.file.Key(), r.file
	if r.key != "" {
		file.Rotation = fmt.Sprintf("%.16x", sha256.Sum256([]byte(r.key)))
	}
	if r.newS3Keys {
		next.AccessKey, next.SecretKey = os.Getenv("SLUICE_S3_ACCESS_KEY"), os.Getenv("SLUICE_S3_SECRET_KEY")
		if next.AccessKey == "" || next.SecretKey == "" || file.Store.AccessKey == "" || file.Store.SessionToken != "" {
			return badInput("--new-s3-keys needs SLUICE_S3_ACCESS_KEY and SLUICE_S3_SECRET_KEY, and a cluster file that has lasting keys")
		}
	}
	switch {
	case file.Step() == cluster.Offered && r.newS3Keys: // Nobody sends the offered keys yet, so wrong ones can be replaced.
		next.Secret = file.Next.Secret
		return r.write(file.Offer(next))
	case r.underWay(), r.key != "" && file.Rotation == r.file.Rotation:
		if next != r.file.Key() {
			return badInput("this rotation is past the step that takes new S3 keys: finish it without --new-s3-keys, and make another")
		}
		return nil
	}
	survey, err := r.await(ctx, true)
	if err != nil {
		return fmt.Errorf("nothing has changed: %w", err)
	}
	if next.Secret = cluster.NewSecret(); survey.OwnStore && r.newS3Keys {
		return badInput("--new-s3-keys is for a bucket: the key of Sluice's own store changes with the secret")
	} else if survey.OwnStore {
		next.SecretKey = cluster.NewSecret()
	}
	return r.write(file.Offer(next))
}

func (r *rotation) write(next cluster.Config) error {
	if err := r.checkFile(); err != nil {
		return err
	}
	if err := cluster.RewriteFile(r.path, next); err != nil {
		return err
	}
	r.file = next
	return nil
}

func (r *rotation) checkFile() error {
	found, err := cluster.ReadConfig(r.path)
	if err == nil && found.Keyring() != r.file.Keyring() {
		err = fmt.Errorf("something else has changed %s", r.path)
	}
	return err
}

var stepAims = map[cluster.Step]string{
	cluster.Offered: "accepts the new secret too", cluster.Switched: "uses the new secret", cluster.Settled: "refuses the old secret",
}

// spread returns once every process has the present file.
func (r *rotation) spread(ctx context.Context) error {
	r.note("step %d of %d: %s now %s", r.file.Step(), cluster.Settled, r.path, stepAims[r.file.Step()])
	if r.distribute != "" {
		cmd := exec.CommandContext(ctx, "sh", "-c", r.distribute)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "SLUICE_CLUSTER="+r.path), r.cmd.ErrOrStderr(), r.cmd.ErrOrStderr()
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("--distribute: %w", err)
		}
	}
	_, err := r.await(ctx, false)
	return err
}

// await asks until no process lags. It calls as root, with a secret that the step before has too.
func (r *rotation) await(ctx context.Context, before bool) (rekey.Survey, error) {
	client, began := admin.NewClient(r.file.Context(r.cluster.Admin, nil)), time.Now()
	var told []rekey.Laggard
	for {
		survey, err := admin.CheckKeyring.Call(ctx, client, admin.Keyring{Keyring: r.file.Keyring(), Before: before})
		switch refusal, refused := errors.AsType[*rpc.Error](err); {
		case err == nil && len(survey.Laggards) == 0:
			return survey, nil
		case err != nil && before, refused && refusal.Status != http.StatusServiceUnavailable:
			return survey, err
		case err != nil:
			survey.Laggards = []rekey.Laggard{{Name: "the leader", Why: "it does not answer"}}
		}
		lags := survey.Laggards
		if i := slices.IndexFunc(lags, func(l rekey.Laggard) bool { return l.Lasting }); i >= 0 {
			return survey, fmt.Errorf("%s: %s", lags[i].Name, lags[i].Why)
		}
		if ctx.Err() == nil && time.Since(began) > laggardsQuiet && !slices.Equal(lags, told) {
			r.tell(lags, told == nil && !before && r.distribute == "")
			told = lags
		}
		if err := errors.Join(clock.Sleep(ctx, clock.System(), surveyPause), r.checkFile()); err != nil {
			return survey, err
		}
	}
}

func (r *rotation) tell(lags []rekey.Laggard, advise bool) {
	for _, l := range lags[:min(len(lags), laggardsShown)] {
		r.note("waiting for %s: %s", l.Name, l.Why)
	}
	if more := len(lags) - laggardsShown; more > 0 {
		r.note("and for %d more", more)
	}
	if advise {
		r.note("Copy %s to every machine. No role needs a restart.", r.path)
	}
}

// rewriteContexts gives root's new token to the context file in use and to the one beside the cluster file, if they have the old. If neither has, it makes the latter.
func (r *rotation) rewriteContexts() error {
	beside, saved := filepath.Join(filepath.Dir(r.path), "context.json"), false
	root := r.file.Context(r.cluster.Admin, r.cluster.Gateways)
	for _, path := range []string{r.contextPath(), beside} {
		found, err := cluster.ReadContext(path)
		if err != nil || !slices.Contains(r.file.Credentials(cluster.Admin).Tokens(), found.Credentials.Token) {
			continue
		}
		// A fork begins with its original's token, so only the addresses tell their files apart.
		if !slices.ContainsFunc(found.Admin, func(addr string) bool { return slices.Contains(r.cluster.Admin, addr) }) {
			r.note("%s names other controllers, so it keeps its token", path)
			continue
		}
		if found.Credentials = root.Credentials; found.Store.SecretKey != "" && found.Store.SecretKey == r.file.Previous.SecretKey {
			found.Store.AccessKey, found.Store.SecretKey, found.Store.Pin = r.file.Store.AccessKey, r.file.Store.SecretKey, r.file.Store.Pin
		}
		if err := cluster.RewriteFile(path, found); err != nil {
			return err
		}
		saved = true
	}
	if _, err := os.Lstat(beside); saved {
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("root's new token needs a file: move %s away, since it is not this cluster's root's", beside)
	}
	r.note("%s has root's new token", beside)
	return cluster.WriteFile(beside, root)
}

func (r *rotation) conclusion() string {
	text := "The secret is changed. Replace your copies of " + r.path + " and of root's context file. Other tokens still work."
	if pin := r.file.Credentials(cluster.Admin).Pin; pin != "" {
		text += "\nSet the pin in their context files to " + pin + ", so that nobody can pose as a controller with the old secret."
	}
	return text
}
