package bundler

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/protocol/program"
)

// beside is "sluice" in a package.json: the packages and files that ship beside the bundle.
type beside struct{ External, Files []string }

// UnmarshalJSON refuses a misspelt key, whose files would be missed only on a host.
func (b *beside) UnmarshalJSON(text []byte) error {
	type plain beside
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode((*plain)(b)); err != nil {
		return fmt.Errorf(`"sluice" takes the lists "external" and "files": %w`, err)
	}
	return nil
}

// shipment gathers what goes beside the bundle.
type shipment struct {
	files  map[string]bundle.File
	bytes  int64
	addons []bundle.Addon
}

// add reads the plain file at from, and ships it under the path to.
func (s *shipment) add(from, to string) error {
	if _, has := s.files[to]; has {
		return nil
	}
	info, err := os.Stat(from)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a plain file, so it cannot ship", from)
	case len(s.files) >= bundle.MaxFiles:
		return fmt.Errorf("%w, and %s is one too many", bundle.ErrTooManyFiles, from)
	case s.bytes+info.Size() > program.MaxBytes:
		return fmt.Errorf("a release can have %d MiB, which %s would pass", program.MaxBytes>>20, from)
	}
	data, err := os.ReadFile(from)
	if s.files == nil {
		s.files = map[string]bundle.File{}
	}
	s.files[to] = bundle.File{Data: data, Executable: info.Mode()&0o100 != 0}
	s.bytes += info.Size()
	return err
}

// addOwn ships the files and folders of the app that the patterns match. It takes a hidden one only by its exact path.
func (s *shipment) addOwn(dir string, patterns []string) error {
	for _, pattern := range patterns {
		if err := s.addMatches(dir, path.Clean(pattern)); err != nil {
			return fmt.Errorf(`%q of "files" in package.json: %w`, pattern, err)
		}
	}
	return nil
}

func (s *shipment) addMatches(dir, pattern string) error {
	if !fs.ValidPath(pattern) || strings.Contains(pattern, "**") {
		return fmt.Errorf("name a file or a folder within %s, with * for any part of a name", dir)
	}
	app, found := os.DirFS(dir), false
	matches, err := fs.Glob(app, pattern)
	if err != nil {
		return err
	}
	for _, match := range matches {
		err := fs.WalkDir(app, match, func(name string, entry fs.DirEntry, err error) error {
			switch from := filepath.Join(dir, name); {
			case err != nil:
				return err
			case name != pattern && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == modulesDir):
				return skip(entry)
			case !leadsInto(dir, from):
				return fmt.Errorf("%s is a link that leads out of the app's folder", name)
			case entry.IsDir():
				return nil
			default:
				found = true
				return s.add(from, name)
			}
		})
		if err != nil {
			return err
		}
	}
	if !found {
		return fmt.Errorf("%s has no such file", dir)
	}
	return nil
}

func skip(entry fs.DirEntry) error {
	if entry.IsDir() {
		return fs.SkipDir
	}
	return nil
}

// leadsInto reports whether a path, with its links followed, is within a folder whose own path has no link.
func leadsInto(dir, name string) bool {
	target, err := filepath.EvalSymlinks(name)
	return err == nil && (target == dir || strings.HasPrefix(target, dir+string(filepath.Separator)))
}
