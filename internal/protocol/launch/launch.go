// Package launch is what a node is told when its supervisor starts it.
package launch

import (
	"cmp"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A node inherits its settings and its port as files, so that no secret is in its environment or on disk.
const (
	// ConfigFD is a pipe that delivers a Config as JSON.
	ConfigFD = 3
	// ListenerFD is a TCP socket that listens on Config.Node.Addr.
	ListenerFD = 4
	// BrokerFD, in a confined node only, is a socket that hands out connections to the store.
	BrokerFD = 5
)

// StopPrefix begins the last line of a node that the library ends with an error, as when it has been fenced.
const StopPrefix = "sluice: "

// Config is everything that a node knows at its start.
type Config struct {
	// FleetID is never reused, as the fleet's name may be.
	FleetID string `json:"fleetId"`
	Fleet   string `json:"fleet"`
	// Depth is that of the ranges that the fleet began with.
	Depth int `json:"depth,omitempty"`
	// FixedTimes is the fleet's.
	FixedTimes bool `json:"fixedTimes,omitempty"`
	// StrictReads is the release's.
	StrictReads bool `json:"strictReads,omitempty"`
	// Node's Addr, and Dir, are filled in by the supervisor.
	Node lease.Node `json:"node"`
	Dir  string     `json:"dir"`
	// TempDir is the process's temporary folder, if no other uses it. The node fills it in.
	TempDir string `json:"-"`
	// FeedSecret signs the feed's POSTs. The node fills it in from its environment.
	FeedSecret string `json:"-"`
	// TestClock, for a test kit's node only, is the file of package testclock. The node fills it in from its environment.
	TestClock string `json:"-"`
	// Store reaches the fleet's prefix and nothing else.
	Store bucket.Config `json:"store"`
	// StorePins, if there are any, take the place of Store.Pin.
	StorePins []string `json:"storePins,omitempty"`
	// KeySocket is where the node asks its supervisor for the store's keys, if Store has none.
	KeySocket string `json:"keySocket,omitempty"`
	// RollSocket is where the node answers roll calls. The supervisor fills it in, and never for a confined node.
	RollSocket string `json:"rollSocket,omitempty"`
	// Credentials guard the ports of this fleet's nodes, and of no others.
	Credentials rpc.Credentials `json:"credentials"`
	Limits      Limits          `json:"limits"`
	// Relays lets the node call them. The supervisor fills it in, and never for a confined node.
	Relays rpc.Credentials `json:"relays,omitzero"`
	// Confined says that the node cannot open connections, and must ask BrokerFD for them.
	Confined bool `json:"confined,omitempty"`
	// BoxInMemory says that the node has a BoxFD. The supervisor fills it in.
	BoxInMemory bool `json:"boxInMemory,omitempty"`
	// Traced says that the node's supervisor exports spans.
	Traced bool `json:"traced,omitempty"`
	// Guests is the most that a node of the fleet has on this host. The supervisor fills it in.
	Guests int `json:"guests,omitempty"`

	// held is set by Following.
	held *atomic.Pointer[keyed]
}

// Limits bound one node. The controller sets every field.
type Limits struct {
	MemoryBytes int64 `json:"memoryBytes"`
	DiskBytes   int64 `json:"diskBytes"`
	// Cores is zero for all of the host's.
	Cores int `json:"cores"`
	// StoredBytes is the quota on the node's data in the store, or zero for none.
	StoredBytes int64 `json:"storedBytes"`
	// CellBytes is the size of the largest cell, and BodyBytes of the largest request or answer.
	CellBytes     int64 `json:"cellBytes"`
	BodyBytes     int64 `json:"bodyBytes"`
	HandlerMillis int64 `json:"handlerMillis"`
	GraceMillis   int64 `json:"graceMillis"`
	Sockets       int   `json:"sockets"`
	// SampleBytes is the memory for the standing sample, on which the next release is compared. With zero, none is kept.
	SampleBytes int64 `json:"sampleBytes,omitempty"`
	// MessageBytes is limits.message. Zero stands for DefaultMessageBytes.
	MessageBytes int64 `json:"messageBytes,omitempty"`
}

const (
	// DefaultMessageBytes and MaxMessageBytes are the default and the most of limits.message.
	DefaultMessageBytes, MaxMessageBytes = 1 << 20, 32 << 20
	// LeastOutgoingBytes is the size of a socket message that an app may send under any limits.
	LeastOutgoingBytes = 8 << 20
)

// IncomingBytes returns the size of a client's largest socket message. BodyBytes bounds that too.
func (l Limits) IncomingBytes() int64 { return cmp.Or(l.MessageBytes, DefaultMessageBytes) }

// OutgoingBytes returns the size of an app's.
func (l Limits) OutgoingBytes() int64 { return max(l.MessageBytes, LeastOutgoingBytes) }
