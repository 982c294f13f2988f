// Package bundle is the format of a program that is JavaScript, and not an executable. It is a ZIP file without compression.
package bundle

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/Masterminds/semver/v3"
)

// Script is the file that a guest runs. It speaks the guests' protocol.
const Script = "app.mjs"

const (
	manifestFile, mapFile = "manifest.json", Script + ".map"
	// A host of 0.5.0 refuses formatWithFiles.
	format, formatWithFiles = 1, 2
	maxManifestBytes        = 256 << 10
	magic                   = "PK\x03\x04"
)

// Manifest says what a bundle needs of a host.
type Manifest struct {
	Format int `json:"format"`
	// NodeJS is a range of versions, as in the engines of a package.json.
	NodeJS string  `json:"nodejs"`
	Addons []Addon `json:"addons,omitempty"`
}

// Versions parses NodeJS.
func (m Manifest) Versions() (*semver.Constraints, error) {
	versions, err := semver.NewConstraint(m.NodeJS)
	if err != nil {
		return nil, fmt.Errorf("%.60q is not a range of versions of Node.js, such as \">=20\"", m.NodeJS)
	}
	return versions, nil
}

// HasFiles reports whether the bundle has more than its script. It then runs from [FilesDir].
func (m Manifest) HasFiles() bool { return m.Format == formatWithFiles }

// Contents are what a bundle is made of.
type Contents struct {
	NodeJS            string
	Script, SourceMap []byte
	// Files go beside the script, by their paths with slashes.
	Files  map[string]File
	Addons []Addon
}

// Pack returns a bundle, which is the same for the same contents.
func Pack(c Contents) ([]byte, error) {
	manifest := Manifest{Format: format, NodeJS: c.NodeJS, Addons: c.Addons}
	if len(c.Files) > 0 {
		manifest.Format = formatWithFiles
	}
	text, _ := json.Marshal(manifest) // These types cannot fail.
	paths := slices.Sorted(maps.Keys(c.Files))
	if err := checkPaths(paths); err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	err := errors.Join(add(archive, manifestFile, File{Data: text}), add(archive, Script, File{Data: c.Script}), add(archive, mapFile, File{Data: c.SourceMap}))
	for _, path := range paths {
		err = cmp.Or(err, add(archive, filesPrefix+path, c.Files[path]))
	}
	err = errors.Join(err, archive.Close())
	return packed.Bytes(), err
}

func add(archive *zip.Writer, name string, f File) error {
	header := &zip.FileHeader{Name: name, Method: zip.Store}
	if f.Executable {
		header.SetMode(0o755)
	}
	w, err := archive.CreateHeader(header)
	if err == nil {
		_, err = w.Write(f.Data)
	}
	return err
}

// Is reports whether the program at path is a bundle.
func Is(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, len(magic))
	_, _ = io.ReadFull(file, start) // A shorter file is none.
	return string(start) == magic
}

// Unpack makes dir, and writes the script of the bundle at path and its source map there, unless the bundle has files.
// Nobody need have reviewed the bundle.
func Unpack(path, dir string) (Manifest, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return Manifest{}, err
	}
	defer archive.Close()
	m, err := manifestOf(archive)
	if err = cmp.Or(err, os.MkdirAll(dir, 0o700)); err != nil {
		return m, err
	}
	if m.HasFiles() {
		_, err := filesOf(archive, path)
		return m, err
	}
	return m, errors.Join(extract(archive, Script, dir), extract(archive, mapFile, dir))
}

func manifestOf(archive *zip.ReadCloser) (m Manifest, _ error) {
	text, err := open(archive, manifestFile)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(text, maxManifestBytes)).Decode(&m)
	}
	switch {
	case err != nil:
		return m, fmt.Errorf("the bundle's manifest: %w", err)
	case m.Format != format && !m.HasFiles():
		return m, fmt.Errorf("the bundle has format %d, and this Sluice reads up to format %d: deploy it with the cluster's version", m.Format, formatWithFiles)
	}
	return m, nil
}

// open refuses a compressed file, which could be far larger than its bundle.
func open(archive *zip.ReadCloser, name string) (io.Reader, error) {
	for _, file := range archive.File {
		if file.Name == name && file.Method == zip.Store {
			return file.OpenRaw()
		}
	}
	return nil, fmt.Errorf("the bundle has no %s", name)
}

func extract(archive *zip.ReadCloser, name, dir string) error {
	from, err := open(archive, name)
	if err != nil {
		return err
	}
	to, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o400)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Close())
}
