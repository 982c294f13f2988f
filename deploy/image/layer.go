package main

import (
	"archive/tar"
	"bytes"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// files are those of one layer, by their paths in the image. A folder's path ends in a slash.
type files map[string]file

// file has the bytes of a source on this machine, or else a text.
type file struct {
	source, text string
	mode         int64
}

// without drops the files that lower layers have.
func (f files) without(lower []files) files {
	for _, layer := range lower {
		maps.DeleteFunc(f, func(name string, own file) bool { return layer[name] == own })
	}
	return f
}

// layer leaves out owners and dates, so the same files always make the same layer.
func (f files) layer() (v1.Layer, error) {
	all := files{}
	for name := range f {
		for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
			all[dir+"/"] = file{mode: 0o755}
		}
	}
	maps.Copy(all, f)
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if err := all[name].write(archive, name); err != nil {
			return nil, err
		}
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed.Bytes())), nil }, tarball.WithCompressedCaching)
}

func (f file) write(archive *tar.Writer, name string) (err error) {
	data := []byte(f.text)
	if f.source != "" {
		if data, err = os.ReadFile(f.source); err != nil {
			return err
		}
	}
	if err := archive.WriteHeader(&tar.Header{Name: strings.TrimPrefix(name, "/"), Mode: f.mode, Size: int64(len(data))}); err != nil {
		return err
	}
	_, err = archive.Write(data)
	return err
}
