package tracing

import (
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Key names work that has been left for later: a timer, a letter, or the news of a task. It is the same on every node, and reveals no cell.
type Key uint64

// KeyOf takes the cell in which the work will run, a name, and a number that tells the work from its namesakes.
func KeyOf(cell, name string, number int64) Key {
	const odd = 0x9e3779b97f4a7c15
	return Key((xxhash.Sum64String(cell)*odd+xxhash.Sum64String(name))*odd + uint64(number))
}

// Pending has the causes of the work that a node's cells have left for later. Its zero value is ready.
//
// Causes are kept only in memory, so tracing changes no byte of a cell. Work loses its cause if its cell moves first, or if
// at least a generation of other work is left meanwhile. Sampled work has generations of its own.
type Pending struct {
	mu             sync.Mutex
	sampled, other generations
}

const generation = 8192

// generations forgets its older map whenever the newer is full.
type generations struct{ newer, older map[Key]Cause }

func (g *generations) put(key Key, c Cause) {
	if g.newer == nil || len(g.newer) >= generation {
		g.newer, g.older = make(map[Key]Cause, len(g.newer)), g.newer
	}
	g.newer[key] = c
}

func (p *Pending) maps() [4]map[Key]Cause {
	return [...]map[Key]Cause{p.other.newer, p.other.older, p.sampled.newer, p.sampled.older}
}

// Set replaces the cause of some work. The zero Cause leaves it with none.
func (p *Pending) Set(key Key, c Cause) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, causes := range p.maps() {
		delete(causes, key)
	}
	if c.Sampled {
		p.sampled.put(key, c)
	} else if c != (Cause{}) {
		p.other.put(key, c)
	}
}

// Get returns the zero Cause if it knows none.
func (p *Pending) Get(key Key) Cause {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, causes := range p.maps() {
		if c, found := causes[key]; found {
			return c
		}
	}
	return Cause{}
}

const (
	// pendingHeader goes with a delivery to another node. Each value is a key and its cause.
	pendingHeader = "Sluice-Pending"
	// mostSent keeps that header small.
	mostSent = 256
)

// Send adds a key's cause, if it has one, to the header of a delivery.
func (p *Pending) Send(header http.Header, key Key) {
	if len(header[pendingHeader]) == mostSent {
		return
	}
	if c := p.Get(key); c != (Cause{}) {
		header[pendingHeader] = append(header[pendingHeader], strconv.FormatUint(uint64(key), 16)+" "+c.Encode())
	}
}

// Receive takes in what Send has added.
func (p *Pending) Receive(header http.Header) {
	for _, value := range header[pendingHeader] {
		digits, cause, _ := strings.Cut(value, " ")
		if key, err := strconv.ParseUint(digits, 16, 64); err == nil {
			p.Set(Key(key), DecodeCause(cause))
		}
	}
}
