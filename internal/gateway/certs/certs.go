// Package certs keeps the certificates that a gateway shows to clients, and picks one by the name that a client asks for.
package certs

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// Pair names the PEM files of a certificate's chain and its key.
type Pair struct{ CertFile, KeyFile string }

// Set has the certificates of some files. Only one goroutine may call Load at a time.
type Set struct {
	// Main, unless it is zero, is shown to a client who asks for a name that none has. Otherwise the first in Dir is.
	Main Pair
	// Dir, unless it is empty, has NAME.crt and NAME.key for each further certificate.
	Dir string

	loaded map[Pair]*tls.Certificate
	index  atomic.Pointer[index]
}

// Load reads the files again. It goes on past a pair that is bad, and keeps what that last had, since a renewal writes its two files one at a time.
func (s *Set) Load() error {
	pairs, err := s.pairs()
	if err != nil && s.Usable() { // Dir may only be away for a moment.
		return err
	}
	var certificates []*tls.Certificate
	failures := []error{err}
	loaded := map[Pair]*tls.Certificate{}
	for _, pair := range pairs {
		certificate, err := tls.LoadX509KeyPair(pair.CertFile, pair.KeyFile)
		if loaded[pair] = &certificate; err != nil {
			loaded[pair], failures = s.loaded[pair], append(failures, fmt.Errorf("%s: %w", pair.CertFile, err))
		}
		if loaded[pair] != nil {
			certificates = append(certificates, loaded[pair])
		}
	}
	if len(certificates) > 0 {
		s.loaded = loaded
		s.index.Store(newIndex(certificates))
	}
	return errors.Join(failures...)
}

// Usable reports whether Load has found enough to serve with. A bad pair in Dir is one domain's trouble, while Main is everybody's.
func (s *Set) Usable() bool {
	return s.index.Load() != nil && (s.Main == Pair{} || s.loaded[s.Main] != nil)
}

func (s *Set) pairs() (pairs []Pair, _ error) {
	if s.Main != (Pair{}) {
		pairs = append(pairs, s.Main)
	}
	if s.Dir == "" {
		return pairs, nil
	}
	entries, err := os.ReadDir(s.Dir)
	for _, entry := range entries {
		if stem, found := strings.CutSuffix(filepath.Join(s.Dir, entry.Name()), ".crt"); found {
			pairs = append(pairs, Pair{stem + ".crt", stem + ".key"})
		}
	}
	if err == nil && len(pairs) == 0 {
		err = fmt.Errorf("%s has no certificate: want NAME.crt and NAME.key", s.Dir)
	}
	return pairs, err
}

// Get is for tls.Config.GetCertificate, once the set is Usable.
func (s *Set) Get(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.index.Load().pick(hello), nil
}

type index struct {
	fallback *tls.Certificate
	// byName has the certificates of each name or wildcard, of which the first expires last.
	byName map[string][]*tls.Certificate
	// tickets has the key of session tickets.
	tickets *tls.Config
}

func newIndex(certificates []*tls.Certificate) *index {
	x := &index{fallback: certificates[0], byName: map[string][]*tls.Certificate{}, tickets: ticketKeys(certificates)}
	slices.SortStableFunc(certificates, func(a, b *tls.Certificate) int { return b.Leaf.NotAfter.Compare(a.Leaf.NotAfter) })
	for _, certificate := range certificates {
		for _, name := range certificate.Leaf.DNSNames {
			name = strings.ToLower(name)
			x.byName[name] = append(x.byName[name], certificate)
		}
	}
	return x
}

func (x *index) pick(hello *tls.ClientHelloInfo) *tls.Certificate {
	name := strings.ToLower(hello.ServerName)
	_, parent, _ := strings.Cut(name, ".")
	for _, certificate := range slices.Concat(x.byName[name], x.byName["*."+parent]) {
		if hello.SupportsCertificate(certificate) == nil {
			return certificate
		}
	}
	return x.fallback
}
