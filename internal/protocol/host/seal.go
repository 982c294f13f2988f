package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/launch"
)

const (
	// SealPath is where a supervisor takes a SealOrder.
	SealPath = "/host/seal"
	// SealOfflinePath takes one that is Offline. A supervisor of 0.5.0 would overlook the field, and has no such path.
	SealOfflinePath = "/host/seal-offline"
	// SealLasts is how long a sealed process outlives the last order for it.
	SealLasts = 10 * time.Second
	// ReachedOutHeader and UnaskedHeader, on each answer at Sealed.Addr, have the counts of SealedAnswer.
	ReachedOutHeader, UnaskedHeader = "Sluice-Reached-Out", "Sluice-Reached-Out-Unasked"
	// OpenPrefix begins the paths of calls that leave a sealed process the network with which it started. The first call at
	// any other path cuts its connections and takes that away for good. Before it, the process gets a call at ClosingPath.
	OpenPrefix  = "/open/"
	ClosingPath = OpenPrefix + "closing"
	// TwinPath is where StartTwin calls. TwinHeader, on the answer, has what follows Sealed.Addr in the twin's address.
	TwinPath, TwinHeader = OpenPrefix + "twin", "Sluice-Twin"
	// MaxSealedAnswerBytes bounds such an answer.
	MaxSealedAnswerBytes = 64 << 20
)

// SealOrder has a host run a release's program sealed: it can reach no other process and no file but its own, and no
// network from its first trial on (see OpenPrefix).
// It is no node, and is not in State.Processes. It ends with its supervisor, and at a purge in its fleet.
type SealOrder struct {
	FetchOrder
	// Config.Node.Name names the process, which is not started again while the order is repeated. Config.Credentials guard
	// its port. The process itself gets only the fleet's names, Depth, FixedTimes, Node and Limits.
	Config launch.Config     `json:"config"`
	Env    map[string]string `json:"env,omitempty"`
	// Offline is for a preview's processes. They never have the network, and the fleet's confined node on the same host may call them.
	Offline bool `json:"offline,omitempty"`
	// KeepPriority runs it at the priority of a node, and not below.
	KeepPriority bool `json:"keepPriority,omitempty"`
	// End ends the process now, and starts none.
	End bool `json:"end,omitempty"`
}

// Sealed describes a sealed process.
type Sealed struct {
	// Addr is where the supervisor takes calls for it, as soon as it has started. They wait until the program serves.
	// It is HOST:PORT/NAME, since a port is soon used again.
	Addr string `json:"addr,omitempty"`
	PID  int    `json:"pid,omitempty"`
	// ReachedOut counts its refused attempts to make or connect a socket, or to start a process.
	ReachedOut int64 `json:"reachedOut,omitempty"`
	// Exit says how it ended, if it has. LastWords may hold secrets. Only a process that never served has any.
	Exit      string `json:"exit,omitempty"`
	LastWords string `json:"lastWords,omitempty"`
	// Dismissed says that its host has ended it for no fault of its own, as at a purge.
	Dismissed bool `json:"dismissed,omitempty"`
}

// Seal gives an order to the supervisor at addr. It is safe to repeat. A host that cannot seal refuses with
// status 422 and the reason.
func Seal(ctx context.Context, client *rpc.Client, addr string, o SealOrder) (Sealed, error) {
	if o.Offline {
		return rpc.Call[Sealed](ctx, client, addr, SealOfflinePath, o)
	}
	return rpc.Call[Sealed](ctx, client, addr, SealPath, o)
}

// StatusFullOfSealed refuses a SealOrder that the host will take once other sealed processes have ended.
const StatusFullOfSealed = http.StatusTooManyRequests

// IsFullOfSealed reports whether an error of Seal has that status.
func IsFullOfSealed(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && refusal.Status == StatusFullOfSealed
}

// SealedAnswer is what a sealed process has answered.
type SealedAnswer struct {
	Body []byte
	// ReachedOut counts the attempts that the whole process made during the call, so also those of any call beside it.
	// Unasked counts those between the last call and this one.
	ReachedOut, Unasked int64
}

// AskSealed posts body to a sealed process. A refusal is an *rpc.Error, with status 502 if the process gave no answer,
// as when it has ended. ReachedOut is set with such a refusal too.
func AskSealed(ctx context.Context, client *rpc.Client, addr, path string, body io.Reader) (SealedAnswer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return SealedAnswer{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return SealedAnswer{}, err
	}
	defer response.Body.Close()
	var answer SealedAnswer
	answer.ReachedOut, _ = strconv.ParseInt(response.Header.Get(ReachedOutHeader), 10, 64) // Only a refusal at the port lacks it.
	answer.Unasked, _ = strconv.ParseInt(response.Header.Get(UnaskedHeader), 10, 64)
	data, err := io.ReadAll(io.LimitReader(response.Body, MaxSealedAnswerBytes))
	switch {
	case err != nil:
		return answer, err
	case response.StatusCode != http.StatusOK:
		return answer, &rpc.Error{Status: response.StatusCode, Message: fmt.Sprintf("%.4096s", strings.TrimSpace(string(data)))}
	}
	answer.Body = data
	return answer, nil
}

// StartTwin has a host start the program of the sealed process at addr once more, and returns the address of that twin.
// The twin has run no trial and still has the network. It ends with ctx or with the process, and after a minute at the latest.
// A process has one twin at a time, so the call waits for any other to end.
func StartTwin(ctx context.Context, client *rpc.Client, addr string) (twin string, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+TwinPath, http.NoBody)
	if err != nil {
		return "", err
	}
	response, err := client.Do(request) //nolint:bodyclose // The twin lasts as long as the answer.
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	return addr + response.Header.Get(TwinHeader), rpc.RefusalIn(response)
}
