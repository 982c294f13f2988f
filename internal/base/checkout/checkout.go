// Package checkout finds Sluice's own source, for the benchmarks and tests that build from it.
package checkout

import (
	"errors"
	"os"
	"path/filepath"
)

// Find returns the root of the checkout that the working directory is in.
func Find() (string, error) {
	dir, err := os.Getwd()
	if err != nil {
		return "", err
	}
	for ; ; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "cmd", "sluice")); err == nil {
			return dir, nil
		}
		if dir == filepath.Dir(dir) {
			return "", errors.New("the example app is built from source: run this inside a checkout of Sluice")
		}
	}
}
