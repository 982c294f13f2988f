// Package patchtest generates histories of a file for property tests.
package patchtest

import (
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/engine/patch"
)

// History returns patches that cut, grow and overwrite a file of up to maxSize
// bytes, and the file before each and after the last.
func History(t *rapid.T, maxSize int) ([]patch.Patch, [][]byte) {
	var patches []patch.Patch
	files := [][]byte{nil}
	noise := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "noise")})
	for range rapid.IntRange(1, 12).Draw(t, "commits") {
		file := slices.Clone(files[len(files)-1])
		keep, size := len(file), len(file)
		if rapid.Bool().Draw(t, "resize") {
			size = rapid.IntRange(0, maxSize).Draw(t, "size")
			keep = min(keep, size, rapid.IntRange(0, 2*maxSize).Draw(t, "keep"))
		}
		before := patch.Resize(file[:keep], size)
		after := slices.Clone(before)
		for range rapid.IntRange(0, 4).Draw(t, "writes") {
			at := rapid.IntRange(0, size).Draw(t, "at")
			_, _ = noise.Read(after[at:rapid.IntRange(at, size).Draw(t, "end")])
		}
		patches = append(patches, patch.Patch{Keep: int64(keep), Size: int64(size), Extents: patch.Diff(nil, 0, before, after)})
		files = append(files, after)
	}
	return patches, files
}
