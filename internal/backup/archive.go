// Package backup copies a fleet's cells to a folder or a bucket, and back.
//
// An archive holds the backups of the one fleet that has claimed it. Each object under data/ is named by its SHA-256 and never changes. It is a
// blob of compressed chunks, the index of one range, or the receipts of imports. A backup is one object under backups/, written last, that names its indexes.
package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
)

const (
	// Commands that read only format 1 may restore a cell's runs without holding them.
	format, oldestFormat = 2, 1

	backupsPath = "backups/"
	idLayout    = "20060102T150405.000Z"
	parallel    = 32
)

var (
	// ErrDamaged means that an object of the archive is missing, or is not what was written.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrNone means that the archive has no such backup.
	ErrNone = errors.New("there is no complete backup")
)

// Backup describes one, which is whole once it is in an archive.
type Backup struct {
	Format int    `json:"format"`
	Fleet  string `json:"fleet"`
	// FleetID is empty if an earlier version of Sluice made the backup.
	FleetID string `json:"fleetId,omitempty"`
	// Began comes before the reading of any cell. It is also the backup's ID.
	Began      time.Time        `json:"began"`
	Migrations migration.Ledger `json:"migrations,omitempty"`
	Cells      int              `json:"cells"`
	Bytes      int64            `json:"bytes"`
	// Since is Began by the cluster's clock, which also stamps commits and purges. It is zero if an earlier version of Sluice made the backup.
	Since time.Time `json:"since,omitzero"`
	// Unread has the cells that could not be read, with the cause.
	Unread map[string]string `json:"unread,omitempty"`
	// UnreadRanges has those of which not even the cells' names could be read, with the cause.
	UnreadRanges map[keyspace.Range]string `json:"unreadRanges,omitempty"`
	// Cut says that no letter has arrived in the backup that was not sent, and that none that was sent is missing.
	// If it is not set, Uncut says why, unless an earlier version of Sluice made the backup.
	Cut   bool   `json:"cut,omitempty"`
	Uncut string `json:"uncut,omitempty"`
	// HasMail says that some cell has sent or received mail.
	HasMail bool `json:"hasMail,omitempty"`
	// FixedTimes is as in admin.Layout. A fleet into which the backup is restored takes that form.
	FixedTimes bool `json:"fixedTimes,omitempty"`
	// Receipts, unless zero, names the fleet's receipts for the files of `fleet import`.
	Receipts cellops.Sum `json:"receipts,omitzero"`
	// Indexes has ranges that, with UnreadRanges, cover every cell once.
	Indexes map[keyspace.Range]cellops.Sum `json:"indexes,omitempty"`
}

// AsOf returns a time before which the backup has every write, to compare with the times of commits.
func (b Backup) AsOf() time.Time {
	if b.Since.IsZero() {
		return b.Began
	}
	return b.Since
}

// ID names the backup within its archive.
func (b Backup) ID() string { return b.Began.UTC().Format(idLayout) }

// entry is one cell in an index.
type entry struct {
	Cell   string      `json:"cell"`
	Print  cellops.Sum `json:"print"`
	Bytes  int64       `json:"bytes"`
	Chunks []chunk     `json:"chunks"`
	// Commit is as in cellops.Parcel.
	Commit uint64 `json:"commit,omitempty"`
	// So are Stamped, Waiting, HasEntries and Fence.
	Stamped    int64  `json:"stamped,omitempty"`
	Waiting    string `json:"waiting,omitempty"`
	HasEntries bool   `json:"hasEntries,omitempty"`
	Fence      string `json:"fence,omitempty"`
}

func (e entry) isDeleted() bool { return e.Waiting != "" || e.Fence != "" }

// chunk says where a piece of a cell is.
type chunk struct {
	Sum    cellops.Sum `json:"sum"`
	Blob   cellops.Sum `json:"blob"`
	Offset int         `json:"offset"`
	Length int         `json:"length"`
}

// Archive reads and writes backups.
type Archive struct{ Medium Medium }

func dataKey(sum cellops.Sum) string { return fmt.Sprintf("data/%.2s/%s", sum, sum) }

// get returns an object, if it has the sum.
func (a Archive) get(ctx context.Context, key string, sum cellops.Sum) ([]byte, error) {
	data, err := a.Medium.Get(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, key)
	} else if err == nil && sha256.Sum256(data) != sum {
		return nil, fmt.Errorf("%w: %s does not match its name", ErrDamaged, key)
	}
	return data, err
}

func (a Archive) read(ctx context.Context, sum cellops.Sum) ([]byte, error) {
	return a.get(ctx, dataKey(sum), sum)
}

// put saves an object under a name that has its sum, and reads it back.
func (a Archive) put(ctx context.Context, keyOf func(cellops.Sum) string, data []byte) (cellops.Sum, error) {
	sum := cellops.Sum(sha256.Sum256(data))
	if err := a.Medium.Put(ctx, keyOf(sum), data); err != nil {
		return sum, err
	}
	_, err := a.get(ctx, keyOf(sum), sum)
	return sum, err
}

func encodeIndex(entries []entry) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = json.NewEncoder(w).Encode(entries), w.Close() // Neither the types nor the buffer can fail.
	return b.Bytes()
}

func (a Archive) index(ctx context.Context, sum cellops.Sum) (entries []entry, err error) {
	data, err := a.read(ctx, sum)
	var r io.Reader
	if err == nil {
		r, err = gzip.NewReader(bytes.NewReader(data))
	}
	if err == nil {
		err = json.NewDecoder(r).Decode(&entries)
	}
	return entries, err
}

func (a Archive) save(ctx context.Context, b Backup) error {
	data, err := json.Marshal(b)
	if err == nil {
		_, err = a.put(ctx, func(sum cellops.Sum) string { return fmt.Sprintf("%s%s_%s.json", backupsPath, b.ID(), sum) }, data)
	}
	if err != nil {
		return err
	}
	// Some servers tidy the keys that they store, but not the prefix that they list.
	ids, err := a.IDs(ctx)
	if err == nil && !slices.Contains(ids, b.ID()) {
		return errors.New(`the destination does not list the backup that it has just stored, so no restore would find it: give a prefix that has no "//", "." or ".."`)
	}
	return err
}

// IDs lists the backups, the oldest first.
func (a Archive) IDs(ctx context.Context) (ids []string, _ error) {
	sums, err := a.sums(ctx)
	for id := range sums {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids, err
}

// sums passes over files of other names, such as a file manager leaves.
func (a Archive) sums(ctx context.Context) (map[string]cellops.Sum, error) {
	keys, err := a.Medium.List(ctx, backupsPath)
	sums := map[string]cellops.Sum{}
	for _, key := range keys {
		var sum cellops.Sum
		id, rest, _ := strings.Cut(strings.TrimPrefix(key, backupsPath), "_")
		if _, err := time.Parse(idLayout, id); err == nil && sum.UnmarshalText([]byte(strings.TrimSuffix(rest, ".json"))) == nil {
			sums[id] = sum
		}
	}
	return sums, err
}

// Open returns the backup with an ID, or for none the newest.
func (a Archive) Open(ctx context.Context, id string) (b Backup, _ error) {
	sums, err := a.sums(ctx)
	if err != nil {
		return b, err
	}
	wanted := id
	for other := range sums {
		if wanted == "" {
			id = max(id, other)
		}
	}
	sum, found := sums[id]
	if !found {
		return b, fmt.Errorf("%w %s", ErrNone, strings.TrimSpace(id+" there"))
	}
	data, err := a.get(ctx, fmt.Sprintf("%s%s_%s.json", backupsPath, id, sum), sum)
	if err == nil {
		err = json.Unmarshal(data, &b)
	}
	if err == nil && (b.Format < oldestFormat || b.Format > format) {
		err = fmt.Errorf("backup %s has format %d, and this program reads %d to %d", id, b.Format, oldestFormat, format)
	}
	return b, err
}
