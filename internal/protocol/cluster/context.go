package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
)

// Context is the file by which client commands find a cluster.
type Context struct {
	// Admin has the address of each controller's admin API.
	Admin       []string        `json:"admin"`
	Credentials rpc.Credentials `json:"credentials"`
	// Gateways has the URL of each gateway, such as http://127.0.0.1:8080.
	Gateways []string `json:"gateways,omitempty"`
	// Domain ends the host names of fleets.
	Domain string `json:"domain,omitempty"`
	// Store, if set, has the store's root credentials, with which benchmarks and
	// tests read its counters and inject faults.
	Store bucket.Config `json:"store,omitzero"`
}

// ReadContext reads a context file.
func ReadContext(path string) (Context, error) {
	c, err := ReadFile[Context](path)
	if err == nil && (len(c.Admin) == 0 || c.Credentials.Token == "") {
		err = fmt.Errorf("%s is not a context file: it needs admin addresses and credentials", path)
	}
	return c, err
}

// ReadFile parses a JSON file, in which an unknown key is an error. A byte order mark, which some editors add, is not.
func ReadFile[T any](path string) (T, error) {
	var value T
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&value); {
	case errors.Is(err, io.EOF):
		return value, fmt.Errorf("%s is empty", path)
	case err != nil:
		return value, fmt.Errorf("%s: %w", path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return value, fmt.Errorf("%s has more text after its JSON", path)
	}
	return value, nil
}

// WriteFile replaces path with value as JSON, which only the owner can read.
// Readers, and a machine that loses power, see the old file or the new one.
func WriteFile[T any](path string, value T) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), true)
}

// RewriteFile is WriteFile for a file that exists, and keeps its owner and mode.
func RewriteFile[T any](path string, value T) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, append(data, '\n'))
}

// URL is where a host name is served. It is empty if the name is, or the context file names no gateway.
func (c Context) URL(host string) string {
	if len(c.Gateways) == 0 || host == "" {
		return ""
	}
	gateway, err := url.Parse(c.Gateways[0])
	if err != nil {
		return ""
	}
	if port := gateway.Port(); port != "" {
		host += ":" + port
	}
	return gateway.Scheme + "://" + host
}
