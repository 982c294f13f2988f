package patch

import (
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func anyOrigin(t *rapid.T) cellops.Origin {
	o := cellops.Origin{
		Maker:     cellops.Maker(rapid.IntRange(0, int(cellops.ByRestore)).Draw(t, "maker")),
		Impact:    cellops.Impact(rapid.IntRange(0, int(cellops.Replaced)).Draw(t, "impact")),
		MovedMail: rapid.Bool().Draw(t, "mail"),
	}
	if o.Maker == cellops.ByRestore {
		o.Restore, o.Undoes = rapid.IntRange(1, cellops.MaxRestoreID).Draw(t, "id"), rapid.Uint64Range(1, 1<<58-1).Draw(t, "undoes")
	}
	if o.Maker == cellops.ByOperator {
		o.BackupAge = rapid.Int64Range(0, cellops.MaxBackupAge).Draw(t, "backup")
	}
	if o.BackupAge != 0 {
		o.BackupCommit = rapid.Uint64Range(0, 1<<58-1).Draw(t, "copied")
	}
	if o.Maker == cellops.ByMigration {
		tails := rapid.Uint32Range(0, 1<<cellops.MaxMigrationTail-1)
		o.OtherTails, o.ChangingHeads = cellops.TailsOf(tails.Draw(t, "tails")), cellops.TailsOf(tails.Draw(t, "heads")&^1)
		o.LongTails = rapid.Bool().Draw(t, "long")
	}
	return o
}

func TestAnOriginIsReadBackFromItsTags(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		failed, _, _ := TagsOf(cellops.Origin{Maker: cellops.ByRestore, Undoes: rapid.Uint64Range(1, 1<<58-1).Draw(t, "failed")})
		want := anyOrigin(t)
		preface, own, err := TagsOf(want)
		if got := OriginOf(PrefaceOf(append(failed, preface...), own), own); got != want || err != nil {
			t.Fatalf("got %+v (%v), want %+v", got, err, want)
		}
	})
	if _, _, err := TagsOf(cellops.Origin{Maker: cellops.ByRestore, Restore: cellops.MaxRestoreID + 1}); err == nil {
		t.Error("an ID that does not fit was taken")
	}
}

// readHeadOfFa2ef7c is ReadHead as that release has it.
func readHeadOfFa2ef7c(r *codec.Reader) Delta {
	type schema uint32
	d := Delta{Cell: string(r.Bytes()), From: r.Uint(), To: r.Uint(), Wake: int64(r.Uint())}
	d.Schema, d.Stamp = cellops.Schema(schema(r.Uint())), cellops.Stamp{At: r.Int(), Release: int(r.Int())}
	d.Keep, d.Size = r.Int(), r.Int()
	r.Require(d.From < d.To && d.Keep <= d.Size)
	return d
}

func TestAProgramThatKnowsNoTagsReadsTheRestOfAHead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := Delta{
			Cell: "a", From: 1, To: 2, Wake: 3, Stamp: cellops.Stamp{At: 4, Release: 5}, Patch: Patch{Keep: 6, Size: 7},
			Schema: cellops.Schema(rapid.Uint32().Draw(t, "schema")), Tag: Tag(rapid.Uint32().Draw(t, "tag")),
		}
		head := d.AppendHead(nil)
		if got := ReadHead(codec.NewReader(head), record.Format); got.Tag != d.Tag || got.Schema != d.Schema {
			t.Fatalf("got %+v, want %+v", got, d)
		}
		older := codec.NewReader(head)
		got := readHeadOfFa2ef7c(older)
		d.Tag = 0
		if string(got.AppendHead(nil)) != string(d.AppendHead(nil)) || older.Finish() != nil {
			t.Fatalf("the older program reads %+v, want %+v", got, d)
		}
	})
}
