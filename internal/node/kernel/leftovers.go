package kernel

import (
	"maps"
	"os"
	"slices"
	"sync"
)

// leftovers has those of the whole process, as the temporary folder is the process's.
var leftovers = leftoverFiles{running: map[*View][]*leftover{}, spills: map[string]bool{}, files: map[*leftover]bool{}}

// leftoverFiles keeps each temporary file that a request may have left, until none of the app's code that may have made it is running.
type leftoverFiles struct {
	mu sync.Mutex
	// running has the files that wait for each call.
	running map[*View][]*leftover
	files   map[*leftover]bool
	// spills has the files that are known to be running requests'.
	spills map[string]bool
}

// leftover is a file that appeared during a cell's request.
type leftover struct {
	path, cell string
	// matched says that it holds nothing but the request's files. Any other may be of a body that the app has decoded, or nothing of
	// the request's, so only a purge of the cell makes it unwanted.
	matched, unwanted bool
	holders           int
}

func (l *leftoverFiles) begin(v *View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running[v] = nil
}

// end is also for a call that is abandoned, which may never return and whose work no longer counts. It is safe to repeat.
func (l *leftoverFiles) end(v *View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, file := range l.running[v] {
		file.holders--
		l.removeIfDue(file)
	}
	delete(l.running, v)
}

func (l *leftoverFiles) beginSpill(path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spills[path] = true
}

func (l *leftoverFiles) endSpill(path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.spills, path)
}

func (l *leftoverFiles) isSpill(path string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spills[path]
}

func (l *leftoverFiles) add(path, cell string, matched bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	file := &leftover{path: path, cell: cell, matched: matched, unwanted: matched, holders: len(l.running)}
	l.files[file] = true
	for v, files := range l.running {
		l.running[v] = append(files, file)
	}
	l.removeIfDue(file)
}

// removeIfDue needs mu.
func (l *leftoverFiles) removeIfDue(file *leftover) {
	if l.files[file] && file.unwanted && file.holders == 0 {
		l.remove(file)
	}
}

func (l *leftoverFiles) remove(file *leftover) {
	delete(l.files, file)
	warnIfUploadStays(os.Remove(file.path))
}

// forgetRemoved drops the files that their owners have removed.
func (l *leftoverFiles) forgetRemoved() {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := formFiles()
	removed := func(file *leftover) bool {
		_, found := slices.BinarySearch(present, file.path)
		return !found
	}
	maps.DeleteFunc(l.files, func(file *leftover, _ bool) bool { return removed(file) })
	for v, files := range l.running {
		l.running[v] = slices.DeleteFunc(files, removed)
	}
}

// RemoveUploads removes the temporary files that purged cells' requests have left. One that has the cell's data waits for nobody.
func RemoveUploads(purged func(cell string) bool) {
	leftovers.mu.Lock()
	defer leftovers.mu.Unlock()
	for file := range leftovers.files {
		if !purged(file.cell) {
			continue
		}
		if file.unwanted = true; file.matched || file.holders == 0 {
			leftovers.remove(file)
		}
	}
}
