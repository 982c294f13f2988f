package kernel

import (
	"maps"
	"os"
	"slices"
	"sync"
)

// leftovers has those of the whole process, as the temporary folder is the process's.
var leftovers = leftoverFiles{parsers: map[*parser]bool{}, files: map[*leftover]bool{}}

// leftoverFiles keeps each temporary file that a request may have left, until nothing else that may have made it is running.
type leftoverFiles struct {
	mu      sync.Mutex
	parsers map[*parser]bool
	files   map[*leftover]bool
}

// parser is the app's code for a multipart request, or else a task, which may parse any form.
type parser struct {
	form  *form
	holds []*leftover
}

// leftover is a file that appeared during a cell's request.
type leftover struct {
	path, cell string
	// matched says that it holds nothing but the request's files. Any other may be of a body that the app has decoded, or nothing of
	// the request's, so only a purge of the cell makes it unwanted.
	matched, unwanted bool
	holders           int
}

// begin takes nil for a task.
func (l *leftoverFiles) begin(f *form) *parser {
	p := &parser{form: f}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parsers[p] = true
	return p
}

func (l *leftoverFiles) end(p *parser) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.parsers, p)
	for _, file := range p.holds {
		file.holders--
		l.removeIfDue(file)
	}
}

func (l *leftoverFiles) running() []*parser {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.parsers))
}

// isSpill reports whether a file is known to be a running request's.
func (l *leftoverFiles) isSpill(path string) bool {
	return slices.ContainsFunc(l.running(), func(p *parser) bool { return p.form != nil && p.form.spilledInto(path) })
}

func (l *leftoverFiles) add(path, cell string, matched bool) {
	holders := slices.DeleteFunc(l.running(), func(p *parser) bool {
		return p.form != nil && (!p.form.isOlderThan(path) || matched && !p.form.mayOwn(path))
	})
	file := &leftover{path: path, cell: cell, matched: matched, unwanted: matched}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files[file] = true
	for _, p := range holders {
		if l.parsers[p] {
			p.holds, file.holders = append(p.holds, file), file.holders+1
		}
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
	for p := range l.parsers {
		p.holds = slices.DeleteFunc(p.holds, removed)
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
