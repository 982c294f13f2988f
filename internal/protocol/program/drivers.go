package program

import (
	"bytes"
	"context"
	"debug/elf"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// Reaches reports whether the nodes of a program in s can use a store on the service. Only an executable
// may lack the driver, since the sluice program runs bundles. Even a stripped one names all its functions.
func Reaches(ctx context.Context, s record.Store, digest string, service bucket.Service) (bool, error) {
	if service == "" {
		return true, nil
	}
	stored, err := s.InBulk().Get(ctx, cluster.ProgramKey(digest))
	if err != nil {
		return false, fmt.Errorf("read program %s: %w", digest, err)
	}
	search := finder{wanted: []byte(Module + "/internal/base/bucket/" + string(service) + ".open")}
	err = frames.Decompress(frames.Limit(&search, MaxBytes), bytes.NewReader(stored.Data))
	return search.found || string(search.head) != elf.ELFMAG, err
}

// finder looks for some bytes in all that is written to it, and keeps the first few.
type finder struct {
	wanted, head, tail []byte
	found              bool
}

func (f *finder) Write(p []byte) (int, error) {
	f.head = append(f.head, p[:min(len(p), len(elf.ELFMAG)-len(f.head))]...)
	if !f.found {
		f.tail = append(f.tail, p...)
		f.found = bytes.Contains(f.tail, f.wanted)
		f.tail = append(f.tail[:0], f.tail[max(len(f.tail)-len(f.wanted), 0):]...)
	}
	return len(p), nil
}
