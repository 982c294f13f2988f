package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/bench/rig"
)

// errand is a call that can be sent again.
type errand struct {
	*call
	client *client
	at     *cell
	body   []byte
}

// errand records a call like k, which has only to say how it differs from the plainest.
func (c *client) errand(at *cell, k call) errand {
	made, body := c.begin(at, k.Op, k.Keyed)
	k.Op = made.Op
	*made = k
	return errand{made, c, at, body}
}

func (e errand) once(r *rand.Rand, as guise) try {
	return e.client.send(e.at, e.call, e.body, r.IntN(len(e.client.gateways)), as)
}

// insist reports whether an answer came before ctx ended. Only a keyed call or a read may be sent so.
func (e errand) insist(ctx context.Context, r *rand.Rand) bool {
	for !e.once(r, guise{}).answered() {
		if !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

func withBadToken(r *rand.Rand) guise {
	return guise{BadToken: pick(r, Expired, Expired, Expired, Unknown, Unknown, Poisoned)}
}

// share is several callers who use one key after another in a cell, in each way that the documents describe.
func (c *client) share(ctx context.Context, at *cell, r *rand.Rand) {
	var key string
	keyed := func(caller string, op Op) errand {
		return c.errand(at, call{Op: op, Keyed: true, Key: key, Caller: caller})
	}
	write := func(caller string) errand {
		return keyed(caller, Op{Kind: Transfer, A: r.IntN(Accounts), B: r.IntN(Accounts)})
	}
	twice := func(e errand) {
		if e.insist(ctx, r) {
			e.insist(ctx, r)
		}
	}
	uses := []func(){
		func() { // This comes first, so the cell exists for the others.
			write("ann").once(r, withBadToken(r))
			e := write("ann")
			e.once(r, withBadToken(r))
			twice(e)
			e.once(r, withBadToken(r))
		},
		func() {
			ann, bob, other := write("ann"), write("bob"), rand.New(rand.NewPCG(r.Uint64(), 0))
			var beside sync.WaitGroup
			beside.Go(func() { bob.insist(ctx, other) })
			twice(ann)
			beside.Wait()
			bob.insist(ctx, r)
		},
		func() {
			e := write("")
			e.Credential = pick(r, "X-Api-Key", "Cookie", "X-Auth-Token", "X-Session-Id", "X-Tenant", "X-Forwarded-User", "X-Uid", "X-Shop-Domain", "X-Retry-Token")
			if e.insist(ctx, r) {
				e.once(r, guise{Misuse: true, Impostor: true})
				e.insist(ctx, r)
			}
		},
		func() {
			caller := pick(r, "", "ann")
			if keyed(caller, Op{Kind: Read, Status: pick(r, http.StatusUnauthorized, http.StatusForbidden)}).insist(ctx, r) {
				twice(write(caller))
			}
		},
		func() { twice(keyed("ann", Op{Kind: Read, Status: pick(r, http.StatusNotFound, http.StatusConflict)})) },
		func() { twice(keyed("ann", Op{Kind: Set, Status: pick(r, http.StatusForbidden, http.StatusConflict)})) },
		func() {
			for range 3 {
				c.errand(at, call{Op: Op{Kind: Read}, Keyed: true, Key: key, Get: "/look"}).insist(ctx, r)
			}
		},
	}
	for turn := 0; sleep(ctx, upTo(r, 2**think)); turn++ {
		key = "shared-" + c.id()
		uses[turn%len(uses)]()
	}
}

// beRejected sends a request that App.Admit rejects, or that writes nothing and gets a 4xx.
func (c *client) beRejected(at *cell, r *rand.Rand) {
	k, as := call{Op: Op{Kind: Set}, Keyed: r.IntN(2) == 0}, withBadToken(r)
	if r.IntN(3) > 0 {
		k.Op, as = Op{Kind: Read, Status: pick(r, http.StatusBadRequest, http.StatusUnauthorized, http.StatusNotFound)}, guise{}
	}
	c.errand(at, k).once(r, as)
}

// The names of unmade cells begin with unmadePrefix, and with unadmittedPrefix if no request gets past App.Admit.
// An operator's commands name only those with namedPrefix.
const (
	unmadePrefix     = "unmade-"
	unadmittedPrefix = unmadePrefix + "unadmitted-"
	namedPrefix      = unmadePrefix + "named-"
)

// trespass is rejected at one new name after another, and tries to repair some.
func (a *auditor) trespass(ctx context.Context, r *rand.Rand) {
	for turn := 0; sleep(ctx, upTo(r, 4**think)); turn++ {
		prefix := unmadePrefix
		if turn%8 == 0 {
			prefix = namedPrefix
		}
		at := a.add(&cell{Fleet: fleet, Name: prefix + a.id(), Unmade: true})
		for range 4 {
			a.beRejected(at, r)
		}
		unadmitted := a.add(&cell{Fleet: fleet, Name: unadmittedPrefix + a.id(), Unmade: true})
		for range 2 {
			a.errand(unadmitted, call{Op: Op{Kind: Set}, Keyed: r.IntN(2) == 0}).once(r, withBadToken(r))
		}
		if prefix == namedPrefix {
			a.visit(at, "exec", `CREATE TABLE made(x)`)
		}
	}
}

// searchStore looks for some names in the store's files. That it finds there a cell that exists shows that it could find the others.
func (a *auditor) searchStore(prefix string) {
	store := a.AwaitProcess(func(p rig.Process) bool { return p.Role == "store" })
	found := false
	a.Must(filepath.WalkDir(store.Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It may be a folder, or have just been deleted.
		if filepath.Ext(path) == ".log" {
			data = unframed(data)
		} else if isTwin, _ := filepath.Match("twin-*-log", filepath.Base(path)); isTwin {
			data = unframedTwin(data)
		}
		// The events and the audit trail name the cell of each operator's command, in a field that no log or pack has.
		data = bytes.ReplaceAll(data, []byte(`"cell":"`+namedPrefix), nil)
		found = found || bytes.Contains(data, []byte("quiet-0"))
		if i := bytes.Index(data, []byte(prefix)); i >= 0 {
			a.Stored = append(a.Stored, path+": "+string(data[max(i-200, 0):min(i+200, len(data))]))
		}
		return nil
	}))
	if !found {
		a.t.Errorf("no file in %s shows a cell's name", store.Dir)
	}
}

// unframed joins the blocks of one of Pebble's write-ahead files. Each begins with a header, which may cut a name or a field in two.
func unframed(log []byte) (joined []byte) {
	const blockBytes = 32 << 10
	for block := range slices.Chunk(log, blockBytes) {
		joined = append(joined, afterHeader(block)...)
	}
	return joined
}

// afterHeader goes by the chunk's type, since a store's first log has shorter headers.
func afterHeader(chunk []byte) []byte {
	headerBytes := 19
	if len(chunk) > 6 && chunk[6] >= 5 && chunk[6] <= 8 {
		headerBytes = 11
	}
	return chunk[min(headerBytes, len(chunk)):]
}

// unframedTwin joins the writes in the twin of such a file. Each has a head, with its length and sum, and begins with one of Pebble's headers.
// Bytes that are in no whole frame are kept: a file that is used again has its earlier frames after its end.
func unframedTwin(twin []byte) (joined []byte) {
	const headBytes = 24
	for len(twin) > headBytes {
		length, sum, rest := binary.BigEndian.Uint64(twin), binary.BigEndian.Uint64(twin[8:]), twin[headBytes:]
		if length <= uint64(len(rest)) && xxhash.Sum64(rest[:length]) == sum {
			joined, twin = append(joined, afterHeader(rest[:length])...), rest[length:]
		} else {
			joined, twin = append(joined, twin[0]), twin[1:]
		}
	}
	return append(joined, twin...)
}

// denied says that the handler writes nothing, and answers so as to leave the key unused.
func (k *call) denied() bool {
	return !k.writes() && (k.Status == http.StatusUnauthorized || k.Status == http.StatusForbidden)
}

// rejected says that a request cannot make a cell, whatever became of it.
func (k *call) rejected(t try) bool { return t.BadToken != "" || !k.writes() && k.Status != 0 }

var rejections = map[string]int{Expired: http.StatusUnauthorized, Unknown: http.StatusForbidden, Poisoned: http.StatusInternalServerError}

// checkCallers judges whom the cell let in, and whose keys were whose. checkKey demands the replays.
func (c *checker) checkCallers() {
	for _, k := range c.Calls {
		_, took := c.logged[k.ID]
		c.require(!took || slices.ContainsFunc(k.Tries, func(t try) bool { return t.BadToken == "" }), admitted, "%v took effect", k)
		for _, t := range k.Tries {
			misused := t.Status == http.StatusUnprocessableEntity
			switch {
			case !t.answered():
			case t.BadToken != "":
				c.require(t.Status == rejections[t.BadToken] && t.View == nil && t.Replay == "", admitted, "%v was not rejected", k)
			case t.Impostor:
				c.require(misused, owned, "%v answered other credentials", k)
			case !t.Misuse:
				c.require(!misused && (t.View == nil || t.View.Caller == k.Caller), owned, "%v of %q met another's use of its key", k, k.Caller)
				c.require(t.Replay == "" || k.Get == "" && !k.denied(), rerun, "%v was replayed", k)
			}
		}
	}
}

func (c *checker) checkUnmade() {
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			c.checkLabels(k, t)
		}
	}
	for _, v := range c.Visits {
		c.require(v.Exit != 0, unmade, "%v found a cell", v)
	}
	for _, l := range c.record.Listings {
		c.require(!slices.Contains(l.Names, c.Name), unmade, "%v has it, after only %v", l, c.Calls)
	}
}
