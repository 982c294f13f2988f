package spool

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// discardPatience is how long a spool that has ended tries to delete its objects. [Sweep] finds any that are left.
const discardPatience = 10 * time.Minute

// spill has the pieces of one spool that are not on the disk. Those that were used last are in memory.
//
// The rest are in the store, encrypted with a key that only this process has, and only while the spool lasts. So a
// purge need not find them, though a crash leaves them behind or an upload lands late.
type spill struct {
	ctx context.Context
	Overflow
	pieces map[int64]*piece
	// recent has the pieces that are in memory. The last was used last.
	recent []*piece

	// These are set by the first upload.
	prefix  string
	seal    cipher.AEAD
	uploads int
}

// piece has its bytes in data, or under key in the store, or both.
type piece struct {
	number int64
	data   []byte
	key    string
}

func (s *spill) has(number int64) bool { return s.pieces[number] != nil }

func (s *spill) add(number int64, data []byte) error {
	if s.pieces == nil {
		s.pieces = map[int64]*piece{}
	}
	s.pieces[number] = &piece{number: number, data: data}
	_, err := s.use(number)
	return err
}

func (s *spill) read(part []byte, at int64) error {
	p, err := s.use(at / pieceBytes)
	if err == nil {
		copy(part, p.data[at%pieceBytes:])
	}
	return err
}

func (s *spill) write(part []byte, at int64) error {
	p, err := s.use(at / pieceBytes)
	if err != nil {
		return err
	}
	copy(p.data[at%pieceBytes:], part)
	if p.key == "" {
		return nil
	}
	outdated := p.key
	p.key = ""
	return s.Store.Delete(s.ctx, []string{outdated})
}

// cut drops all that lies from an offset on. Its objects stay until the spool ends.
func (s *spill) cut(at int64) error {
	beyond := func(p *piece) bool { return p.number*pieceBytes >= at }
	maps.DeleteFunc(s.pieces, func(_ int64, p *piece) bool { return beyond(p) })
	s.recent = slices.DeleteFunc(s.recent, beyond)
	if !s.has(at / pieceBytes) {
		return nil
	}
	return s.write(make([]byte, pieceBytes-at%pieceBytes), at)
}

// use brings a piece into memory. Its error is a file's, since to the caller that is what has failed.
func (s *spill) use(number int64) (*piece, error) {
	p := s.pieces[number]
	err := s.download(p)
	if err == nil {
		s.recent = append(slices.DeleteFunc(s.recent, func(other *piece) bool { return other == p }), p)
		err = s.makeRoom()
	}
	if err != nil {
		return nil, &fs.PathError{Op: "the disk is full, and the store does not keep the", Path: "spool", Err: err}
	}
	return p, nil
}

func (s *spill) makeRoom() error {
	for int64(len(s.recent)) > max(s.MemoryBytes/pieceBytes, 2) {
		oldest := s.recent[0]
		if err := s.upload(oldest); err != nil {
			return err
		}
		oldest.data, s.recent = nil, s.recent[1:]
	}
	return nil
}

func (s *spill) download(p *piece) error {
	if p.data != nil {
		return nil
	}
	object, err := s.Store.Get(s.ctx, p.key)
	if err == nil {
		p.data, err = s.seal.Open(nil, nil, object.Data, []byte(p.key))
	}
	return err
}

// upload gives each version of a piece a key of its own, so that an attempt which lands late overwrites nothing newer.
func (s *spill) upload(p *piece) (err error) {
	if p.key != "" {
		return nil
	}
	if s.seal == nil {
		s.prefix = prefix + s.Node + "/" + rand.Text() + "-"
		if s.seal, err = newSeal(); err != nil {
			return err
		}
	}
	s.uploads++
	key := s.prefix + strconv.Itoa(s.uploads)
	sealed := s.seal.Seal(nil, nil, p.data, []byte(key))
	refusal, err := bucket.RetryTransfer(s.ctx, s.Store.Clock, pieceBytes, func(ctx context.Context) (refusal, err error) {
		if _, err = s.Store.Bucket.Put(ctx, key, sealed, bucket.Condition{}); errors.Is(err, bucket.ErrRefused) {
			return err, nil
		}
		return nil, err
	})
	if err = cmp.Or(refusal, err); err == nil {
		p.key = key
	}
	return err
}

func newSeal() (cipher.AEAD, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// discard forgets the key, and deletes the objects in the background.
func (s *spill) discard() {
	s.pieces, s.recent, s.seal = nil, nil, nil
	if s.uploads == 0 {
		return
	}
	go func() {
		ctx, cancel := clock.WithTimeout(context.WithoutCancel(s.ctx), s.Store.Clock, discardPatience)
		defer cancel()
		_ = s.Store.DeleteAll(ctx, s.prefix) // Sweep is the retry.
	}()
}
