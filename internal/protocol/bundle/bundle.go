// Package bundle is the format of a program that is JavaScript, and not an executable. It is a ZIP file without compression.
package bundle

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/Masterminds/semver/v3"
)

// Script is the file that a guest runs. It speaks the guests' protocol.
const Script = "app.mjs"

const (
	manifestFile, mapFile = "manifest.json", Script + ".map"
	format                = 1
	maxManifestBytes      = 4 << 10
	magic                 = "PK\x03\x04"
)

// Manifest says what a bundle needs of a host.
type Manifest struct {
	Format int `json:"format"`
	// NodeJS is a range of versions, as in the engines of a package.json.
	NodeJS string `json:"nodejs"`
}

// Versions parses NodeJS.
func (m Manifest) Versions() (*semver.Constraints, error) {
	versions, err := semver.NewConstraint(m.NodeJS)
	if err != nil {
		return nil, fmt.Errorf("%.60q is not a range of versions of Node.js, such as \">=20\"", m.NodeJS)
	}
	return versions, nil
}

// Pack returns a bundle, which is the same for the same arguments.
func Pack(nodeJS string, script, sourceMap []byte) ([]byte, error) {
	manifest := Manifest{Format: format, NodeJS: nodeJS}
	if _, err := manifest.Versions(); err != nil {
		return nil, err
	}
	text, _ := json.Marshal(manifest) // These types cannot fail.
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for i, name := range []string{manifestFile, Script, mapFile} {
		file, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		if err == nil {
			_, err = file.Write([][]byte{text, script, sourceMap}[i])
		}
		if err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return packed.Bytes(), err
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

// Unpack writes the script of the bundle at path, and its source map, into dir. Nobody need have reviewed the bundle.
func Unpack(path, dir string) (m Manifest, _ error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return m, err
	}
	defer archive.Close()
	text, err := open(archive, manifestFile)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(text, maxManifestBytes)).Decode(&m)
	}
	switch {
	case err != nil:
		return m, fmt.Errorf("the bundle's manifest: %w", err)
	case m.Format != format:
		return m, fmt.Errorf("the bundle has format %d, and this Sluice reads format %d: deploy it with the cluster's version", m.Format, format)
	}
	return m, errors.Join(os.MkdirAll(dir, 0o700), extract(archive, Script, dir), extract(archive, mapFile, dir))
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
