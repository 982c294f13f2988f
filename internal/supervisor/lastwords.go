package supervisor

import (
	"bytes"
	"os"
	"regexp"
)

const (
	// A trace of every goroutine may follow a program's last words.
	lastWordsWithin = 256 << 10
	lastWordsBytes  = 1000
	tooLong         = "a line that is too long to quote"
)

var runtimeFailure = regexp.MustCompile(`(?m)^(panic|fatal error): .*$`)

// lastWords returns the line of a log that best says why its program ended, or nothing.
func lastWords(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return ""
	}
	end := make([]byte, min(info.Size(), lastWordsWithin))
	n, _ := file.ReadAt(end, info.Size()-int64(len(end))) // What can be read will do.
	line := runtimeFailure.Find(end[:n])
	if line == nil {
		line = lastLines(bytes.TrimSpace(end[:n]), 1)
	}
	if len(line) > lastWordsBytes { // A cut could leave part of a secret, which could not be masked.
		return tooLong
	}
	return string(line)
}
