package kernel

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"io"
	"mime/multipart"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// form is a multipart body, while the app's function for its request runs.
//
// One that is parsed on middleware's copy of the request cannot be reached from the original, and a temporary file does not say whose it is.
// So of the files that have appeared meanwhile, one is the form's for certain only if it was seen to be spilled into. The others are leftovers.
type form struct {
	cell      string
	delimiter []byte
	files     func() []content
	// earlier has the temporary files that there were before the app ran.
	earlier []string
	spill   atomic.Pointer[string]
}

// content stands for the bytes of a file.
type content struct {
	size int64
	sum  [sha256.Size]byte
}

func contentOf(r io.Reader) content {
	hash := sha256.New()
	size, _ := io.Copy(hash, r) // What is cut short matches nothing.
	return content{size, [sha256.Size]byte(hash.Sum(nil))}
}

// mostDecodedBytes bounds the work on a compressed body.
const mostDecodedBytes = 1 << 30

// filesOf takes a body that begins as gzip does for one that the app decodes.
func filesOf(body []byte, boundary string) (files []content) {
	var plain io.Reader = bytes.NewReader(body)
	if decoded, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		plain = io.LimitReader(decoded, mostDecodedBytes)
	}
	for parts := multipart.NewReader(plain, boundary); ; {
		part, err := parts.NextPart()
		if err != nil {
			return files
		}
		if part.FileName() != "" {
			files = append(files, contentOf(part))
		}
	}
}

func openForm(cell string, body []byte, boundary string) *form {
	return &form{
		cell: cell, delimiter: []byte("\r\n--" + boundary), earlier: formFiles(),
		files: sync.OnceValue(func() []content { return filesOf(body, boundary) }),
	}
}

// unclaimed lists the files that have appeared since the app began, and are not known to be a running request's.
func (f *form) unclaimed() []string {
	return slices.DeleteFunc(formFiles(), func(path string) bool {
		_, older := slices.BinarySearch(f.earlier, path)
		return older || leftovers.isSpill(path)
	})
}

// noteSpill is called while ReadForm writes what it has been given to a file. That is a new one which ends much as given does, if there is only one such.
func (f *form) noteSpill(given []byte) {
	const tailBytes = 1024
	recent := given[max(len(given)-2*tailBytes, 0):]
	found := slices.DeleteFunc(f.unclaimed(), func(path string) bool {
		tail := tailOf(path, tailBytes)
		return len(tail) == 0 || !bytes.Contains(recent, tail)
	})
	if len(found) == 1 {
		f.spill.Store(&found[0])
		leftovers.beginSpill(found[0])
	}
}

// tailOf returns nothing for a file that cannot be read.
func tailOf(path string, most int64) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(size-most, 0), most))
	return tail
}

// formFiles lists the temporary files of all forms, in order.
func formFiles() (paths []string) {
	dir := os.TempDir()
	entries, _ := os.ReadDir(dir) // No form has files in a folder that is missing.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "multipart-") {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// mayOwn reports whether a temporary file has nothing but some of the form's files, in their order. ReadForm writes those that do not fit in memory to one.
func (f *form) mayOwn(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	// A file that stayed in memory may match by chance, so there are several places at which the next may begin. Only the furthest are followed.
	const mostPlaces = 8
	places := []int64{0}
	for _, part := range f.files() {
		for _, at := range slices.Clone(places) {
			if end := at + part.size; end <= info.Size() && contentOf(io.NewSectionReader(file, at, part.size)) == part {
				places = append(places, end)
			}
		}
		slices.Sort(places)
		places = slices.Compact(places)
		places = places[max(len(places)-mostPlaces, 0):]
	}
	return info.Size() > 0 && slices.Contains(places, info.Size())
}

// end removes the form's temporary files. reached says that its request led to them, and so they are gone already.
func (f *form) end(reached bool) {
	if spill := f.spill.Load(); spill != nil {
		defer leftovers.endSpill(*spill)
		if !reached && f.mayOwn(*spill) {
			warnIfUploadStays(os.Remove(*spill))
			return
		}
	}
	if reached {
		return
	}
	appeared := f.unclaimed()
	if len(appeared) > 0 {
		leftovers.forgetRemoved()
	}
	for _, path := range appeared {
		leftovers.add(path, f.cell, f.mayOwn(path))
	}
}
