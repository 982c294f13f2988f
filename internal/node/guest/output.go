package guest

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"time"
)

// outputPatience is how long a dead guest's output may stay open, as it does if a process of its own has outlived it.
const outputPatience = 100 * time.Millisecond

// fatalPrefix begins the line in which a guest says why it dies.
var fatalPrefix = []byte("FATAL ERROR: ")

// output copies what a guest prints.
type output struct {
	// ended is closed once fatal is final.
	ended chan struct{}
	fatal string
}

// copyOutput writes whole lines, so that those of several guests do not mix.
func copyOutput(from io.Reader, to io.Writer) *output {
	o := &output{ended: make(chan struct{})}
	go func() {
		defer close(o.ended)
		for lines := bufio.NewReaderSize(from, 64<<10); ; {
			line, err := lines.ReadSlice('\n')
			if words, fatal := bytes.CutPrefix(line, fatalPrefix); fatal {
				o.fatal = string(bytes.TrimSpace(words))
			}
			ended := err != nil && !errors.Is(err, bufio.ErrBufferFull)
			if ended && len(line) > 0 {
				line = append(line, '\n')
			}
			if _, _ = to.Write(line); ended { // A full disk must not stop the app.
				return
			}
		}
	}()
	return o
}

// lastWords waits for the output of a guest that has ended, and returns why it said that it died, if it did.
func (o *output) lastWords() string {
	select {
	case <-o.ended:
		return o.fatal
	case <-time.After(outputPatience):
		return ""
	}
}
