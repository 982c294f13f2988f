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

var (
	runtimeFailure = regexp.MustCompile(`(?m)^(panic|fatal error): .*$`)
	lastFrame      = regexp.MustCompile(`\n\t[^\n]+\.(go|s):\d+[^\n]*\n$`)
)

// lastWords returns the line of a log that best says why its program ended, or nothing.
func lastWords(path string) string { return lastWordsIn(endOf(path)) }

func lastWordsIn(end []byte) string {
	line := runtimeFailure.Find(end)
	if line == nil {
		line = lastLines(bytes.TrimSpace(end), 1)
	}
	if len(line) > lastWordsBytes { // A cut could leave part of a secret, which could not be masked.
		return tooLong
	}
	return string(line)
}

// endOf returns what can be read of the end of a log.
func endOf(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	end := make([]byte, min(info.Size(), lastWordsWithin))
	n, _ := file.ReadAt(end, info.Size()-int64(len(end))) // What can be read will do.
	return end[:n]
}

// unseenExit judges a process whose status was lost with its parent. It has crashed if its log ends
// as only a panic or a fatal error ends one, with the stack of a goroutine.
func unseenExit(logPath string) exit {
	const how = "ended, with a status that nobody saw"
	if end := endOf(logPath); runtimeFailure.Match(end) && lastFrame.Match(end) {
		return exit{cause: crashed, how: how}
	}
	return exit{cause: killed, how: how}
}
