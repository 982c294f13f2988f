package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// filesAtOnce bounds a stream, since its receipts are saved at its end.
const filesAtOnce = 256

// CellFile is a SQLite file on this machine, and the cell that it is for.
type CellFile struct{ Cell, Path string }

// markedFile is one that has been read. Its print is of the command's key and the file's bytes.
type markedFile struct {
	CellFile
	hash  keyspace.Hash
	print cellops.Sum
	bytes int64
}

func (f markedFile) hashOf() keyspace.Hash { return f.hash }

// Import makes each file the content of its cell, unless the cell has had the same file under the same key, or under none.
func (b *Bulk) Import(ctx context.Context, given []CellFile, options ImportOptions) error {
	files := make([]markedFile, len(given))
	for i, f := range given {
		files[i] = markedFile{CellFile: f, hash: keyspace.HashOf(f.Cell)}
	}
	slices.SortFunc(files, func(a, b markedFile) int { return cmp.Compare(a.hash, b.hash) })
	return b.run(ctx, sweep.Plan{Wanted: sweep.Around(files, markedFile.hashOf)}, func(ctx context.Context, span keyspace.Range) error {
		needed, all, err := b.offer(ctx, span, keyspace.Within(files, span, markedFile.hashOf), options)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(needed, filesAtOnce) {
			err := b.fetch(ctx, b.sender(span, some, options), func(page cellops.Page) error {
				all.Done, all.Cells, all.Damage = all.Done+page.Done, append(all.Cells, page.Cells...), cmp.Or(all.Damage, page.Damage)
				return nil
			})
			if err != nil {
				return err
			}
		}
		return b.see(span, all)
	})
}

// offer returns the files that a range's holder needs, and a page for the others.
func (b *Bulk) offer(ctx context.Context, span keyspace.Range, files []markedFile, options ImportOptions) (needed []markedFile, others cellops.Page, err error) {
	order, read := cellops.Offer{Range: span, Files: map[string]cellops.Mark{}, Replace: options.Replace, Key: b.transfer.key}, map[string]markedFile{}
	for _, f := range files {
		if f.print, f.bytes, err = f.read(options.Key, func([]byte) error { return ctx.Err() }); err != nil {
			others.Cells = append(others.Cells, cellops.CellOutcome{Cell: f.Cell, Failure: err.Error()})
			continue
		}
		order.Files[f.Cell], read[f.Cell] = cellops.Mark(f.print[:]), f
	}
	err = b.fetch(ctx, b.opener(offerFilesPath, order), func(page cellops.Page) error {
		others.Had, others.Forgotten, others.Damage = page.Had, page.Forgotten, page.Damage
		for _, cell := range page.Cells {
			if cell.Failure == "" {
				needed = append(needed, read[cell.Cell])
			} else {
				others.Cells = append(others.Cells, cell)
			}
		}
		return nil
	})
	return needed, others, err
}

// read calls see with each of the file's chunks, and returns its print and size.
func (f CellFile) read(key string, see func(chunk []byte) error) (_ cellops.Sum, size int64, _ error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return cellops.Sum{}, 0, err
	}
	defer file.Close()
	sum, chunk := cellops.FileHash(key), new(bytes.Buffer)
	for {
		chunk.Reset()
		n, err := chunk.ReadFrom(io.LimitReader(file, cellops.ChunkBytes))
		if n > 0 && err == nil {
			sum.Write(chunk.Bytes())
			size, err = size+n, see(chunk.Bytes())
		}
		if n < cellops.ChunkBytes || err != nil {
			return cellops.Sum(sum.Sum(nil)), size, err
		}
	}
}

// sender sends files as a stream of parcels.
func (b *Bulk) sender(span keyspace.Range, files []markedFile, options ImportOptions) pageOpener {
	t := b.transfer
	query := cellops.ImportTerms{Replace: options.Replace, Force: options.Force, Key: t.key}.Query()
	var progress headway
	return func(ctx context.Context, addr string) (io.ReadCloser, error) {
		return t.upload(ctx, addr, importFilesPath, query, span, &progress, func(w io.Writer) error { return writeParcels(w, files, options.Key) })
	}
}

func writeParcels(w io.Writer, files []markedFile, key string) error {
	buffered := bufio.NewWriter(w)
	out := cellops.NewParcelWriter(buffered)
	for _, f := range files {
		if err := f.send(out, key); err != nil {
			return err
		}
	}
	return cmp.Or(out.End(), buffered.Flush())
}

// send holds each chunk back until it has read the next, so the node never gets all of a file that has changed.
func (f markedFile) send(out cellops.ParcelWriter, key string) error {
	changed := errors.New(f.Path + " has changed during the import")
	sendHeld := func() error { return out.Parcel(cellops.Parcel{Cell: f.Cell, Print: f.print, Bytes: f.bytes}) }
	left := f.bytes
	sum, _, err := f.read(key, func(data []byte) error {
		if left -= int64(len(data)); left < 0 {
			return changed
		}
		err, chunk := sendHeld(), cellops.Chunk{Sum: sha256.Sum256(data), Packed: cellops.Pack(data)}
		sendHeld = func() error { return out.Chunk(chunk) }
		return err
	})
	if err != nil || sum != f.print {
		return cmp.Or(err, changed)
	}
	return sendHeld()
}
