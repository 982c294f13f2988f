package store

import (
	"bytes"
	"encoding/json"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// administer serves the calls that S3 does not have.
func (s *server) administer(r *request) (reply, error) {
	if r.who != root {
		return reply{}, denied("only the root key may do this")
	}
	body, err := readDocument(r.Request)
	if err != nil {
		return reply{}, err
	}
	switch r.Method + " " + r.URL.Path {
	case "GET " + wire.StatsPath:
		return jsonReply(s.stats())
	case "GET " + wire.FaultsPath:
		return jsonReply(s.injector.current.Load().Faults)
	case "PUT " + wire.FaultsPath:
		return reply{}, s.setFaults(body)
	case "GET " + wire.KeyringPath:
		return s.keyring()
	case "POST " + wire.HaltPath:
		s.probation.halted.Store(new(time.Now()))
		return reply{}, nil
	case "GET " + wire.StandingPath:
		return jsonReply(s.standing())
	case "POST " + wire.AcceptPath:
		return reply{}, s.accept(body)
	case "POST " + wire.RevokePath:
		return reply{}, s.revoke(r, string(body))
	}
	return reply{}, unsupported("this call")
}

func jsonReply[T Stats | Faults | wire.Standing](value T) (reply, error) {
	data, err := json.Marshal(value)
	return bytesReply(http.StatusOK, "application/json", data), err
}

func (s *server) keyring() (_ reply, err error) {
	data := []byte("{}")
	if s.config.Keyring != nil {
		data, err = s.config.Keyring()
	}
	return bytesReply(http.StatusOK, "application/json", data), err
}

func (s *server) setFaults(body []byte) error {
	var faults Faults
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&faults)
	if err == nil {
		err = faults.validate()
	}
	if err != nil {
		return invalid(err.Error())
	}
	s.injector.set(faults)
	s.config.Log.Info("injected faults changed", "faults", string(body))
	return nil
}

func (s *server) revoke(r *request, prefix string) error {
	if !wire.ValidPrefix(prefix) {
		return invalid("a prefix must end with a slash")
	}
	if err := s.checkHistory(r); err != nil {
		return err
	}
	return s.disk.Revoke(prefix)
}
