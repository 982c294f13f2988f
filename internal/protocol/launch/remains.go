package launch

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/klauspost/compress/s2"
)

// A node keeps these files in its directory, so that its successor can tell which cell may have killed it.
const BlackBoxFile, CrashTraceFile = "running", "crash"

// BoxFD, if Config.BoxInMemory, is a file in memory of MaxBoxBytes. When the node ends, its host copies that over BlackBoxFile, unless it is blank.
const BoxFD = 7

// MaxBoxBytes bounds a black box.
const MaxBoxBytes = 1 << 20

const maxTraceBytes = 64 << 10

// Remains are those files of a node that has ended. Only a node decodes them, except for the end of its log.
type Remains struct {
	Box   []byte `json:"box"`
	Trace []byte `json:"trace"`
	// Killed says that its host lists the node as Killed, and not as OutOfMemory.
	Killed bool `json:"killed"`
}

// ReadRemains returns what it can. A file that is missing or cut only tells less.
func ReadRemains(dir string, killed bool) Remains {
	return Remains{readStart(filepath.Join(dir, BlackBoxFile), MaxBoxBytes), readStart(filepath.Join(dir, CrashTraceFile), maxTraceBytes), killed}
}

func readStart(path string, most int64) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	data, _ := io.ReadAll(io.LimitReader(f, most))
	return data
}

// PackedRemains go to a successor on another host, through the supervisor and the leader. They are empty if there are none.
type PackedRemains string

// traceHeading matches the lines of a trace that say which signal or goroutine it is about.
var traceHeading = regexp.MustCompile(`^(SIG\w+: |PC=|goroutine \d)`)

// Pack blanks the rest of the trace, since what a panic says may be secret.
func (r Remains) Pack() PackedRemains {
	if len(r.Box) == 0 {
		return ""
	}
	lines := bytes.Split(r.Trace, []byte("\n"))
	for i, line := range lines {
		if !traceHeading.Match(line) {
			lines[i] = nil
		}
	}
	r.Trace = bytes.Join(lines, []byte("\n"))
	text, _ := json.Marshal(r) // These types cannot fail.
	return PackedRemains(base64.StdEncoding.EncodeToString(s2.Encode(nil, text)))
}

// Unpack returns no remains if p is damaged.
func (p PackedRemains) Unpack() (r Remains) {
	packed, _ := base64.StdEncoding.DecodeString(string(p)) // What follows fails too.
	if size, err := s2.DecodedLen(packed); err != nil || size > 2*MaxBoxBytes {
		return Remains{}
	}
	text, err := s2.Decode(nil, packed)
	if err != nil || json.Unmarshal(text, &r) != nil {
		return Remains{}
	}
	return r
}
