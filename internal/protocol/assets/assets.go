// Package assets packs a folder of static files into one archive, and reads that back. An archive is stored as a program is.
//
// It is a tar file without dates or owners, so the same files have the same digest. The first entry names the fallback.
// Each file follows under "file/", and then under "gzip/" if that is much shorter.
package assets

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

const (
	// MostBytes and MostFiles bound a release's assets, which gateways keep in memory.
	MostBytes, MostFiles = 64 << 20, 10_000
	// MostArchiveBytes has room for each file twice, with its headers.
	MostArchiveBytes = 2*MostBytes + 2*MostFiles*(2<<10+mostNameBytes)
	mostNameBytes    = 512

	fallbackEntry, filePrefix, gzipPrefix = "sluice-assets-1", "file/", "gzip/"
)

var errTooMuch = fmt.Errorf("assets may have at most %d files, of %d MiB in all", MostFiles, MostBytes>>20)

// Pack returns the archive of a folder's files. It leaves out hidden ones but for .well-known, and refuses a link that leads out of the folder.
func Pack(folder *os.Root, fallback string) ([]byte, error) {
	p := packer{folder: folder.FS(), fallback: fallback}
	p.out = tar.NewWriter(&p.archive)
	if err := p.put(fallbackEntry, []byte(fallback)); err != nil {
		return nil, err
	}
	switch err := fs.WalkDir(p.folder, ".", p.visit); {
	case err != nil:
		return nil, err
	case p.files == 0:
		return nil, errors.New("it has no files")
	case fallback != "" && !p.hasFallback:
		return nil, fmt.Errorf("it has no %s, which is the fallback", fallback)
	}
	err := p.out.Close()
	return p.archive.Bytes(), err
}

type packer struct {
	folder      fs.FS
	fallback    string
	hasFallback bool
	archive     bytes.Buffer
	out         *tar.Writer
	tally
}

// tally counts files against the limits.
type tally struct{ files, bytes int64 }

func (t *tally) add(name string, size int64) error {
	if t.files, t.bytes = t.files+1, t.bytes+size; t.files > MostFiles || size > MostBytes || t.bytes > MostBytes {
		return errTooMuch
	} else if len(name) > mostNameBytes {
		return fmt.Errorf("the path %.60q has over %d bytes", name, mostNameBytes)
	}
	return nil
}

func (p *packer) visit(name string, entry fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	hidden := strings.HasPrefix(entry.Name(), ".") && name != "." && name != ".well-known"
	if hidden && entry.IsDir() {
		return fs.SkipDir
	} else if hidden || entry.IsDir() {
		return nil
	}
	info, err := fs.Stat(p.folder, name)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a file nor a link to one", name)
	} else if err := p.add(name, info.Size()); err != nil {
		return err
	}
	data, err := fs.ReadFile(p.folder, name)
	if err != nil {
		return err
	} else if int64(len(data)) != info.Size() {
		return fmt.Errorf("%s has changed while it was read", name)
	}
	p.hasFallback = p.hasFallback || name == p.fallback
	if err := p.put(filePrefix+name, data); err != nil {
		return err
	}
	if short := compressed(data); len(short) < len(data)*9/10 {
		return p.put(gzipPrefix+name, short)
	}
	return nil
}

func (p *packer) put(name string, data []byte) error {
	err := p.out.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: 0o444})
	if err == nil {
		_, err = p.out.Write(data)
	}
	return err
}

func compressed(data []byte) []byte {
	var short bytes.Buffer
	w := gzip.NewWriter(&short)
	_, _ = w.Write(data) // A buffer never fails.
	_ = w.Close()
	return short.Bytes()
}

// File is one asset. Gzip is nil unless it is worth compressing.
type File struct {
	Data, Gzip []byte
	Sum        [sha256.Size]byte
}

// Scan calls visit with each file and its path within the folder, and holds only one at a time.
// It keeps to the limits whatever the archive says, since a preview's may have come from anybody.
func Scan(archive io.Reader, visit func(name string, file File)) (fallback string, _ error) {
	in := tar.NewReader(archive)
	entry, err := in.Next()
	if err != nil || entry.Name != fallbackEntry || entry.Size > mostNameBytes {
		return "", errors.Join(errors.New("it is no archive of assets"), err)
	}
	named, entry, err := readEntry(in, entry)
	var counted tally
	for entry != nil && err == nil {
		name := strings.Clone(strings.TrimPrefix(entry.Name, filePrefix))
		if strings.HasPrefix(entry.Name, gzipPrefix) {
			return "", fmt.Errorf("the archive has a stray entry %.60q", entry.Name)
		} else if err := counted.add(name, entry.Size); err != nil {
			return "", err
		}
		var file File
		file.Data, entry, err = readEntry(in, entry)
		if entry != nil && entry.Name == gzipPrefix+name && entry.Size < int64(len(file.Data)) {
			file.Gzip, entry, err = readEntry(in, entry)
		}
		if err == nil {
			file.Sum = sha256.Sum256(file.Data)
			visit(name, file)
		}
	}
	return string(named), err
}

// readEntry returns the contents of an entry whose size has been checked, and the next entry, or nil.
func readEntry(in *tar.Reader, entry *tar.Header) (data []byte, next *tar.Header, err error) {
	data = make([]byte, entry.Size)
	if _, err := io.ReadFull(in, data); err != nil {
		return nil, nil, err
	}
	if next, err = in.Next(); errors.Is(err, io.EOF) {
		return data, nil, nil
	}
	return data, next, err
}
