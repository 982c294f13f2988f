// Package admin is the operators' API: its endpoints, the server that a controller mounts, and the client.
package admin

import (
	"crypto/rand"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/paths"
)

// Endpoint is the path of a call that takes In and answers Out, both as JSON. Every call is safe to repeat.
type Endpoint[In, Out any] string

// The endpoints.
const (
	Leader Endpoint[None, Leadership] = "/v1/leader"

	Apply    Endpoint[Change[fleet.File], Receipt] = "/v1/apply"
	Deploy   Endpoint[Change[Program], Receipt]    = "/v1/deploy"
	Rollback Endpoint[Change[int], Receipt]        = "/v1/rollback"
	Pause    Endpoint[Change[None], Receipt]       = "/v1/pause"
	Resume   Endpoint[Change[None], Receipt]       = "/v1/resume"
	Promote  Endpoint[Change[None], Receipt]       = "/v1/promote"
	Accept   Endpoint[Change[None], Receipt]       = "/v1/accept"
	Env      Endpoint[Change[fleet.Edit], Receipt] = "/v1/env"
	Secrets  Endpoint[Change[fleet.Edit], Receipt] = "/v1/secrets"
	// PreviewEnv and PreviewSecrets change what a fleet keeps for all of its previews.
	PreviewEnv     Endpoint[Change[fleet.Edit], Receipt] = "/v1/previews/env"
	PreviewSecrets Endpoint[Change[fleet.Edit], Receipt] = "/v1/previews/secrets"
	// Delete takes the ID of the fleet or preview, so that it cannot hit a later one of the same name.
	Delete Endpoint[Change[string], Receipt] = "/v1/delete"

	// Withdraw takes the Request of a change that has had no answer. Its receipt is Unchanged if that has changed nothing, and then it never will.
	Withdraw Endpoint[Change[None], Receipt] = "/v1/withdraw"

	// DryRun rehearses a deploy, and changes nothing. It must be repeated every few seconds until it is done.
	DryRun Endpoint[Change[Program], fleet.DryRun] = "/v1/dry-run"

	// ComparePreview names a preview, and compares it with its parent's program. It must be repeated as DryRun must.
	ComparePreview Endpoint[Change[None], fleet.DryRun] = "/v1/previews/compare"

	// DeployPreview and Previews name the parent.
	DeployPreview Endpoint[Change[fleet.PreviewOrder], Receipt] = "/v1/previews/deploy"
	Previews      Endpoint[Ref, []Summary]                      = "/v1/previews"
	AddToken      Endpoint[Change[fleet.Token], Receipt]        = "/v1/tokens/add"
	RevokeToken   Endpoint[Change[string], Receipt]             = "/v1/tokens/revoke"

	Fleets    Endpoint[None, []Summary]            = "/v1/fleets"
	Describe  Endpoint[Ref, Description]           = "/v1/describe"
	Status    Endpoint[StatusQuery, fleet.Status]  = "/v1/status"
	Events    Endpoint[EventsQuery, []fleet.Event] = "/v1/events"
	Processes Endpoint[None, []fleet.Process]      = "/v1/processes"
	Hosts     Endpoint[None, []fleet.HostStatus]   = "/v1/hosts"
	Time      Endpoint[None, clock.Reading]        = "/v1/time"
	Drain     Endpoint[DrainOrder, None]           = "/v1/drain"

	// HasProgram takes a digest.
	HasProgram Endpoint[string, bool] = "/v1/programs/has"
)

// uploadPath, followed by a digest, takes a compressed program as the request's body.
const uploadPath = "/v1/programs/upload/"

// None is the input or the answer of a call that has none.
type None struct{}

// Leadership is one controller's belief about who leads.
type Leadership struct {
	Leader cluster.Leader `json:"leader"`
	// Leading says that the controller that answers is that leader.
	Leading bool `json:"leading"`
	// Forwards says that the controller that answers stands by, and passes calls to the leader, which has just answered it.
	Forwards bool `json:"forwards,omitempty"`
	// Unconfirmed says that the leader has lost touch with the store, so another may have taken over.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// PreviewDomain is the cluster file's. It comes with the first answer that every client gets, so no context file needs it.
	PreviewDomain string `json:"previewDomain,omitempty"`
	// UnknownTime says why the controller that answers takes no seat, although one is free.
	UnknownTime string `json:"unknownTime,omitempty"`
}

// Ref names a fleet, or a preview as NAME.FLEET.
type Ref struct {
	Fleet string `json:"fleet"`
}

// Pin makes a call fail, as for an unknown fleet, unless the name still belongs to the fleet with this ID, if it is set.
type Pin struct {
	ID string `json:"id,omitempty"`
}

// Change asks for a change to a fleet's record.
type Change[T any] struct {
	Ref
	// Request is random, and the same in each attempt: the change is applied once.
	Request string `json:"request"`
	// Order must say what was seen for a pause, a resume, a promotion, an acceptance or a rollback. For the rest it may.
	fleet.Order
	With T `json:"with"`
	// Upload is how long the client of a deploy took to build and send its program.
	Upload time.Duration `json:"upload,omitempty"`
}

// NewChange returns a change that no other is taken for.
func NewChange[T any](name string, with T) Change[T] {
	return Change[T]{Ref: Ref{name}, Request: rand.Text(), With: with}
}

// Keyed returns the change as one that every change with the same key and content is taken for. An empty key leaves
// it as it is. The events show the request id, so the content must hold no secret.
func (c Change[T]) Keyed(key string, content ...any) Change[T] {
	if key != "" {
		c.Request = fleet.KeyedRequest(key, content)
	}
	return c
}

// Under returns the change as part of an order.
func (c Change[T]) Under(o fleet.Order) Change[T] {
	c.Order = o
	return c
}

// Receipt answers a Change.
type Receipt struct {
	Fleet string `json:"fleet"`
	ID    string `json:"id,omitempty"`
	// Release is the release that the change made, or zero. Newest was the fleet's newest afterwards, either way.
	Release int `json:"release,omitempty"`
	Newest  int `json:"newest,omitempty"`
	// Program is the digest of Release's program.
	Program string `json:"program,omitempty"`
	// Unchanged says that the fleet was already as the change asked.
	Unchanged bool `json:"unchanged,omitempty"`
	// CarriesSettings, with Unchanged, says that Newest is the release that takes the present settings to some cells.
	CarriesSettings bool `json:"carriesSettings,omitempty"`
	// Continues is set if Release changes the settings of a program that has not reached every cell. It is the release that brought that.
	Continues int `json:"continues,omitempty"`
	// Queued is set if the change queued a deploy. It is the QueuedAs of the release that this will become.
	Queued string `json:"queued,omitempty"`
	// Paused says that a pause holds Newest.
	Paused bool `json:"paused,omitempty"`
	// Changes names what a fleet file changed.
	Changes []string `json:"changes,omitempty"`
	// Trial is set for a rollback that was tried first.
	Trial *fleet.RollbackTrial `json:"trial,omitempty"`
}

// Program names an uploaded program.
type Program struct {
	Digest string `json:"digest"`
	// Assets is the digest of an archive, which is uploaded as a program is.
	Assets string `json:"assets,omitempty"`
	Cause  string `json:"cause"`
	// AcceptReport is the ID of a fleet.Report whose differences the release need not wait for.
	AcceptReport string `json:"acceptReport,omitempty"`
	fleet.Provenance
	// Queue has it wait for the rollout under way.
	Queue bool `json:"queue,omitempty"`
	fleet.Alongside
	fleet.Options
}

// StatusQuery asks for a fleet's status, once its Version is not Known or a while has passed.
type StatusQuery struct {
	Ref
	Pin
	Known uint64 `json:"known,omitempty"`
	// Brief leaves out the list of nodes.
	Brief bool `json:"brief,omitempty"`
}

// EventsQuery asks for the events of a fleet, or of the cluster if it names none, whose Seq is above After.
type EventsQuery struct {
	Ref
	Pin
	After uint64 `json:"after,omitempty"`
}

// DrainOrder drains a host, or gives it back.
type DrainOrder struct {
	Host    string `json:"host"`
	Drained bool   `json:"drained"`
}

// Summary is one line of a list of fleets or previews.
type Summary struct {
	Name     string       `json:"name"`
	Release  int          `json:"release"`
	Phase    fleet.Phase  `json:"phase"`
	Reason   string       `json:"reason"`
	Health   fleet.Health `json:"health"`
	Problems []string     `json:"problems,omitempty"`
	Nodes    int          `json:"nodes"`
	Cells    int          `json:"cells"`
	Previews int          `json:"previews,omitempty"`
	Asleep   bool         `json:"asleep,omitempty"`
	Deleting bool         `json:"deleting,omitempty"`
	Created  time.Time    `json:"created"`
	Expires  time.Time    `json:"expires,omitzero"`
	// These are as in a fleet.Status, and say why the phase is Paused.
	Verdict          string `json:"verdict,omitempty"`
	Paused           bool   `json:"paused,omitempty"`
	AwaitsPromotion  bool   `json:"awaitsPromotion,omitempty"`
	AwaitsAcceptance bool   `json:"awaitsAcceptance,omitempty"`
}

// Description is a fleet's record, with only the names of its secrets and tokens.
type Description struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// Fork is as in fleet.Fleet.
	Fork string `json:"fork,omitempty"`
	// Paused says that an operator has paused the fleet's rollouts.
	Paused bool `json:"paused"`
	fleet.Spec
	Limits      fleet.Limits      `json:"limits"`
	StrictReads bool              `json:"strictReads,omitempty"`
	Routes      paths.Table       `json:"routes,omitempty"`
	Env         map[string]string `json:"env"`
	Secrets     []string          `json:"secrets"`
	// PreviewEnv and PreviewSecrets are what it keeps for its previews.
	PreviewEnv     map[string]string `json:"previewEnv"`
	PreviewSecrets []string          `json:"previewSecrets"`
	Tokens         []string          `json:"tokens"`
	History        []Release         `json:"history"`
	// RollbackTarget is the release to offer a rollback to, or zero for none. RollbackChanges says in sentences what that would do.
	RollbackTarget  int      `json:"rollbackTarget,omitempty"`
	RollbackChanges []string `json:"rollbackChanges,omitempty"`
	// RollbackTried says that it would be tried first, and so may need force.
	RollbackTried bool `json:"rollbackTried,omitempty"`
	// Replaced is set once there has been a rollback that took the place of other releases. It is about the latest.
	Replaced *Replaced `json:"replaced,omitempty"`
}

// Replaced names the releases that a rollback took the place of. What they wrote stays in the cells.
type Replaced struct {
	Rollback int `json:"rollback"`
	First    int `json:"first"`
	Last     int `json:"last"`
	// RestoreFlags make `fleet restore` undo their writes. They are empty if the fleet keeps no history.
	RestoreFlags string `json:"restoreFlags,omitempty"`
}

// Release is one line of a fleet's history.
type Release struct {
	Release    int       `json:"release"`
	Digest     string    `json:"digest"`
	Created    time.Time `json:"created"`
	Cause      string    `json:"cause"`
	By         string    `json:"by,omitempty"`
	RollbackTo int       `json:"rollbackTo,omitempty"`
	// Assets is the digest of its static files, if it has any.
	Assets string `json:"assets,omitempty"`
	// QueuedAs is set if it was queued, and EndsHold if it brought groups that had been held to the newest program.
	QueuedAs string `json:"queuedAs,omitempty"`
	EndsHold bool   `json:"endsHold,omitempty"`
	// Watched marks a rollback that makes every stop, as a deploy does.
	Watched bool `json:"watched,omitempty"`
	fleet.Options
	fleet.Provenance
	Outcome Outcome `json:"outcome"`
	Verdict string  `json:"verdict,omitempty"`
	// Trace is kept for the latest rollouts only.
	Trace *fleet.Trace `json:"trace,omitempty"`
}

// Outcome says what became of a release.
type Outcome string

// The outcomes.
const (
	InProgress Outcome = "InProgress"
	Completed  Outcome = "Completed"
	Bad        Outcome = "Bad"
	Superseded Outcome = "Superseded"
)
