package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/program"
)

// parallelUploads bounds the programs that are in memory at once.
const parallelUploads = 4

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func (s *server) mountPrograms() {
	// A program does nothing until a deploy names it.
	rule := looks(Deployer).ofAnyFleet().orPreviewToken(always)
	serve(s, HasProgram, rule, s.hasProgram)
	serveStream(s, downloadPath, looks(Deployer), s.downloadProgram)
	serveUpload(s, uploadPath+"{digest}", rule, programPatience, func(r *http.Request) string { return r.PathValue("digest") }, s.upload)
}

// hasProgram shows a preview token only what its fleet's tokens have uploaded. A digest alone must not let it run another's program.
func (s *server) hasProgram(ctx context.Context, digest string) (bool, error) {
	if !digestPattern.MatchString(digest) {
		return false, invalid("%.80q is not a SHA-256 in hex", digest)
	}
	s.sweeper.keep(digest)
	listed, err := s.store.List(ctx, cluster.ProgramKey(digest), "")
	if who := callerOf(ctx); who.Role == "" && len(listed) > 0 {
		return s.isChargedTo(ctx, who.Fleet, digest)
	}
	return len(listed) > 0, err
}

func (s *server) needProgram(ctx context.Context, digest string) error {
	has, err := s.hasProgram(ctx, digest)
	if err == nil && !has {
		err = invalid("program %s has not been uploaded", digest)
	}
	if err != nil {
		return err
	}
	return s.needDriver(ctx, digest)
}

// needDriver refuses a program whose nodes could not reach the store.
func (s *server) needDriver(ctx context.Context, digest string) error {
	service := s.Cluster.Store.Service
	reaches, err := program.Reaches(ctx, s.store, digest, service)
	if err == nil && !reaches {
		err = invalid("%v", service.Unlinked())
	}
	return err
}

// unopposedFromNow returns a function that reports whether no other controller can have led since.
func (s *server) unopposedFromNow() func() bool {
	then, _ := s.Controller.Leader()
	return func() bool {
		confirmed := s.Controller.Confirmed()
		now, _ := s.Controller.Leader()
		return confirmed && now.Epoch == then.Epoch
	}
}

// upload verifies the digest first, or a preview token could replace the parent's program.
func (s *server) upload(ctx context.Context, digest string, body io.Reader) error {
	who, slots := callerOf(ctx), s.previewUploads
	if who.Role != "" {
		slots = s.uploads
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	compressed, actual, err := program.Receive(body)
	if refused, cut := errors.AsType[*rpc.Error](err); cut {
		return refused
	} else if err != nil {
		return invalid("the upload is not a compressed program: %v", err)
	}
	if actual != digest {
		return invalid("the upload has digest %s, not %.80q", actual, digest)
	}
	defer s.sweeper.nudge(s.unopposedFromNow())
	s.sweeper.keep(digest)
	if who.Role == "" {
		parent, err := s.Controller.Fleet(who.Fleet)
		if err == nil {
			err = s.chargeUpload(ctx, parent, digest, int64(len(compressed)))
		}
		if err != nil {
			return err
		}
	}
	_, err = bucket.Retry(ctx, s.store.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, cluster.ProgramKey(digest), compressed, bucket.Condition{})
	})
	return err
}
