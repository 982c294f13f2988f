package bundle

import (
	"archive/zip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
)

const (
	// MaxFiles bounds the files beside a script, together with their folders.
	MaxFiles = 50_000
	// A path and each of its parts must leave room for the host's folder and for partSuffix.
	maxPathBytes, maxNameBytes = 1024, 240
	filesPrefix                = "files/"
	partSuffix                 = ".sluice-part"
)

// ErrTooManyFiles says that MaxFiles is passed.
var ErrTooManyFiles = fmt.Errorf("a release can have %d files and folders beside its bundle", MaxFiles)

// File is one that goes beside the script.
type File struct {
	Data       []byte
	Executable bool
}

// checkPaths fails unless all can be written into one folder, beside the script.
func checkPaths(paths []string) error {
	isFile := map[string]bool{Script: true, mapFile: true}
	for _, name := range paths {
		if !fs.ValidPath(name) || name == "." || len(name) > maxPathBytes || strings.Contains(name, "\x00") || strings.Contains(name, partSuffix) {
			return fmt.Errorf("%.200q cannot be the path of a release's file", name)
		}
		for part := name; part != "."; part = path.Dir(part) {
			switch file, taken := isFile[part]; {
			case file || taken && part == name:
				return fmt.Errorf("the release has %.200q twice", part)
			case len(path.Base(part)) > maxNameBytes:
				return fmt.Errorf("%.200q has a name of over %d bytes", name, maxNameBytes)
			}
			isFile[part] = part == name
		}
		if len(isFile)-2 > MaxFiles {
			return ErrTooManyFiles
		}
	}
	return nil
}

// filesOf returns the entries of the bundle at path that go into its folder, by their paths there. Together they are no larger than the bundle.
func filesOf(archive *zip.ReadCloser, path string) (map[string]*zip.File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	files, room := map[string]*zip.File{}, uint64(info.Size())
	var paths []string
	for _, file := range archive.File {
		name, isBeside := strings.CutPrefix(file.Name, filesPrefix)
		if isBeside {
			paths = append(paths, name)
		} else if name != Script && name != mapFile {
			continue
		}
		if file.Method != zip.Store || file.CompressedSize64 > room {
			return nil, fmt.Errorf("the bundle's %.200q is compressed, or overlaps another file", name)
		}
		files[name], room = file, room-file.CompressedSize64
	}
	return files, checkPaths(paths)
}

// FilesDir is where PlaceFiles puts those of the program at path.
func FilesDir(path string) string { return path + ".files" }

// PlaceFiles gives [FilesDir] the script and the files of a bundle that has any. It writes only those that are missing or damaged, and
// guests may be running from there. It leaves any other program alone, and a malformed bundle too, which [Unpack] refuses.
// Nobody need have reviewed the bundle: all that it gets is plain files within that folder.
func PlaceFiles(path string) error {
	if !Is(path) {
		return nil
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return unlessMalformed(err)
	}
	defer archive.Close()
	if m, err := manifestOf(archive); err != nil || !m.HasFiles() {
		return unlessMalformed(err)
	}
	files, err := filesOf(archive, path)
	if err != nil {
		return unlessMalformed(err)
	}
	if err := os.MkdirAll(FilesDir(path), 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(FilesDir(path))
	if err != nil {
		return err
	}
	defer root.Close()
	buffer := make([]byte, 256<<10)
	for name, file := range files {
		if isPlaced(root, name, file, buffer) {
			continue
		}
		if err := place(root, name, file); err != nil {
			return err
		}
	}
	return nil
}

// unlessMalformed keeps an error only if it is the disk's.
func unlessMalformed(err error) error {
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return err
	}
	return nil
}

func isPlaced(root *os.Root, name string, want *zip.File, buffer []byte) bool {
	file, err := root.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	sum := crc32.NewIEEE()
	size, err := io.CopyBuffer(sum, struct{ io.Reader }{file}, buffer)
	return err == nil && uint64(size) == want.CompressedSize64 && sum.Sum32() == want.CRC32
}

func place(root *os.Root, name string, file *zip.File) error {
	from, err := file.OpenRaw()
	if err != nil {
		return err
	}
	part := name + partSuffix
	if err := errors.Join(root.MkdirAll(path.Dir(name), 0o700), root.RemoveAll(part)); err != nil {
		return err
	}
	to, err := root.OpenFile(part, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o400|file.Mode()&0o100)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	if err := errors.Join(err, to.Close()); err != nil {
		return err
	}
	return root.Rename(part, name)
}
