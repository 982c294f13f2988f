package sparse

import "golang.org/x/sys/unix"

func (f *osFile) Punch(s Span) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.From, s.Len())
}
