package patch

import (
	"encoding/hex"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

func anyOrigin(t *rapid.T) cellops.Origin {
	tails := rapid.Custom(func(t *rapid.T) (tails cellops.MigrationTails) {
		for _, length := range rapid.SliceOf(rapid.IntRange(1, 1000)).Draw(t, "lengths") {
			tails = tails.With(length)
		}
		return tails
	})
	o := cellops.Origin{
		Maker:     cellops.Maker(rapid.IntRange(0, int(cellops.ByRestore)).Draw(t, "maker")),
		Impact:    cellops.Impact(rapid.IntRange(0, int(cellops.Replaced)).Draw(t, "impact")),
		MovedMail: rapid.Bool().Draw(t, "mail"),
		Restore:   rapid.IntRange(0, cellops.MaxRestoreID).Draw(t, "restore"),
		BackupAge: rapid.Int64Range(0, cellops.MaxBackupAge).Draw(t, "age"), BackupCommit: rapid.Uint64().Draw(t, "copied"),
		OtherTails: tails.Draw(t, "tails"), ChangingHeads: tails.Draw(t, "heads"),
	}
	switch o.Maker {
	case cellops.ByApp:
		o.Cancels = rapid.Bool().Draw(t, "cancels")
	case cellops.ByOperator:
		if o.Repairs = rapid.Bool().Draw(t, "repairs"); o.Repairs {
			o.LostSince = rapid.Int64Min(0).Draw(t, "lost")
		}
	default:
		o.Undoes = rapid.Uint64().Draw(t, "undoes")
	}
	return o
}

// That program has the same head, and reads the field as Undoes whoever has made the commit.
func TestAProgramOfTheLastReleaseTakesNoMarkedCommitForARestore(t *testing.T) {
	for _, o := range []cellops.Origin{{Cancels: true}, {Repairs: true}} {
		o.Maker = cellops.ByUpkeep // It has no detail of its own, so it is read in the same way.
		head := Delta{Cell: "a", To: 1, Tag: TagOf(o)}.AppendHead(nil)
		if undoes := readWhole(t, head, 3).Tag.value().Undoes; undoes < 1<<50 {
			t.Errorf("%+v seems to go back over %d commits", o, undoes)
		}
	}
}

func readWhole(t interface{ Fatal(...any) }, head []byte, format int) Delta {
	r := codec.NewReader(head)
	d := ReadHead(r, format)
	if err := r.Finish(); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAHeadIsReadBackWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		origin := anyOrigin(t)
		want := Delta{
			Cell: "a", From: 1, To: 2, Stamp: cellops.Stamp{At: 4, Release: 5}, Patch: Patch{Keep: 6, Size: 7}, Tag: TagOf(origin),
			Wake: rapid.Int64().Draw(t, "wake"), OwesClose: rapid.Bool().Draw(t, "owes"), Schema: cellops.Schema(rapid.Uint32().Draw(t, "schema")),
		}
		got := readWhole(t, want.AppendHead(nil), record.CommitFormat)
		if read, preface := got.Tag.Origin(nil); !reflect.DeepEqual(got, want) || read != origin || preface != 0 {
			t.Fatalf("got %+v with %+v, want %+v with %+v", got, read, want, origin)
		}
	})
}

func TestAHeadWithAnUnknownFieldIsRefused(t *testing.T) {
	head := Delta{Cell: "a", To: 1}.AppendHead(nil)
	r := codec.NewReader(codec.EndFields(codec.AppendFlag(head[:len(head)-1], fieldPreface+1, true)))
	if ReadHead(r, record.CommitFormat); r.Finish() == nil {
		t.Error("it was read, and would be rewritten without that field")
	}
}

// The heads are those that Sluice 0.3.0 wrote for these commits. Each must also outlast being rewritten in format 3.
func TestHeadsOfFormat2AreConverted(t *testing.T) {
	tails := cellops.MigrationTails("").With(2).With(13)
	for name, c := range map[string]struct {
		heads     []string
		origin    cellops.Origin
		wake      int64
		owesClose bool
	}{
		"no origin": {
			[]string{"01610102000504050607"},
			cellops.Origin{}, 0, false,
		},
		"a write": {
			[]string{"0161010280a0f1c2b13485808080a00604050607"},
			cellops.Origin{Maker: cellops.ByApp, Impact: cellops.DataChanged, MovedMail: true}, 1800000000000, false,
		},
		"sockets": {
			[]string{"0161010281a0e0f59ed301858080801004050607"},
			cellops.Origin{Maker: cellops.ByUpkeep}, 0, true,
		},
		"sockets and a timer": {
			[]string{"0161010281a005858080801004050607"},
			cellops.Origin{Maker: cellops.ByUpkeep}, 86017, true,
		},
		"migrations": {
			[]string{"016101020085808080b099808e800104050607"},
			cellops.Origin{Maker: cellops.ByMigration, Impact: cellops.SchemaAdded, OtherTails: tails.With(1), ChangingHeads: tails, LongTails: true}, 0, false,
		},
		"a restore": {
			[]string{"016101020085808080e00904050607", "016101020085808080d0fbffffff0104050607"},
			cellops.Origin{Maker: cellops.ByRestore, Impact: cellops.Replaced, Restore: cellops.MaxRestoreID, Undoes: 9}, 0, false,
		},
		"a backup": {
			[]string{"016101020085808080f0801004050607", "016101020085808080e00504050607", "016101020085808080c0fbffffff0104050607"},
			cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced, BackupAge: cellops.MaxBackupAge, BackupCommit: 1<<40 + 5}, 0, false,
		},
		"a backup of another fleet": {
			[]string{"016101020085808080c03b04050607"},
			cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced, BackupAge: 7}, 0, false,
		},
	} {
		var stored, rewritten []Tag
		for _, head := range c.heads {
			d := readWhole(t, testkit.Must(hex.DecodeString(head)), 2)
			again := readWhole(t, d.AppendHead(nil), record.CommitFormat)
			if d.Wake != c.wake || d.OwesClose != c.owesClose || d.Schema != cellops.SchemaAfter(3) || !reflect.DeepEqual(d, again) {
				t.Errorf("%s: read %+v, and then %+v", name, d, again)
			}
			stored, rewritten = append(stored, d.Tag), append(rewritten, again.Tag)
		}
		for _, tags := range [][]Tag{stored, rewritten} {
			last := len(tags) - 1
			if origin, preface := tags[last].Origin(tags[:last]); origin != c.origin || preface != last {
				t.Errorf("%s: got %+v after a preface of %d", name, origin, preface)
			}
		}
	}
}
