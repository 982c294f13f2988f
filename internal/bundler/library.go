package bundler

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/evanw/esbuild/pkg/api"

	"sluice.dev/sluice"
	"sluice.dev/sluice/typescript"
)

// Library returns the files of the npm package "sluice", by their paths: its source, which has its types, and that compiled into dist.
func Library() (map[string][]byte, error) {
	files := map[string][]byte{}
	source := typescript.Source()
	err := fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if files[path], err = fs.ReadFile(source, path); err != nil || !strings.HasSuffix(path, ".ts") || strings.HasSuffix(path, ".d.ts") {
			return err
		}
		compiled := api.Transform(string(files[path]), api.TransformOptions{Loader: api.LoaderTS, Engines: target, Sourcefile: path})
		if len(compiled.Errors) > 0 {
			return errors.New(describe(compiled.Errors)[0])
		}
		files["dist"+strings.TrimSuffix(strings.TrimPrefix(path, "src"), ".ts")+".js"] = compiled.Code
		return nil
	})
	if err != nil {
		return nil, err
	}
	if files["package.json"], err = forUsers(files["package.json"]); err != nil {
		return nil, err
	}
	files["LICENSE"], err = fs.ReadFile(sluice.Source(), "LICENSE")
	return files, err
}

// forUsers takes out of a package.json what only the package's developers need.
func forUsers(packageJSON []byte) ([]byte, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(packageJSON, &fields); err != nil {
		return nil, err
	}
	delete(fields, "scripts")
	delete(fields, "devDependencies")
	return json.MarshalIndent(fields, "", "  ")
}

// Install writes Library into the node_modules of the app in dir, as a package manager would.
func Install(dir string) error {
	files, err := Library()
	for path, data := range files {
		path = filepath.Join(dir, "node_modules/sluice", path)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644))
	}
	return err
}

// Archive returns Library as the archive that `npm pack` would make, from which a package manager installs it without a registry.
func Archive() ([]byte, error) {
	files, err := Library()
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	compressed := gzip.NewWriter(&packed)
	archive := tar.NewWriter(compressed)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if err := archive.WriteHeader(&tar.Header{Name: "package/" + path, Mode: 0o644, Size: int64(len(files[path]))}); err != nil {
			return nil, err
		}
		if _, err := archive.Write(files[path]); err != nil {
			return nil, err
		}
	}
	err = errors.Join(archive.Close(), compressed.Close())
	return packed.Bytes(), err
}
