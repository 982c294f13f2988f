package patch

import (
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// A head is all of a Delta but its extents: the cell, From, To, the Stamp, Keep and Size, and then a list of these fields.
// The numbers are stored.
const (
	fieldWake codec.Field = iota + 1
	fieldOwesClose
	fieldSchema
	fieldMaker
	fieldImpact
	fieldMovedMail
	fieldRestore
	fieldUndoes
	fieldBackupAge
	fieldBackupCommit
	fieldOtherTails
	fieldChangingHeads
	// Only a commit that was made in format 2 has these.
	fieldLongTails
	fieldPreface

	fieldSchemaID
)

// AppendHead encodes all of d but its extents, in record.CommitFormat.
func (d Delta) AppendHead(b []byte) []byte {
	b = codec.AppendBytes(b, d.Cell)
	b = AppendStamp(codec.AppendInt(codec.AppendInt(b, d.From), d.To), d.Stamp)
	b = codec.AppendInt(codec.AppendInt(b, d.Keep), d.Size)

	b = codec.AppendField(b, fieldWake, d.Wake)
	b = codec.AppendFlag(b, fieldOwesClose, d.OwesClose)
	b = codec.AppendField(b, fieldSchema, d.Schema)
	b = codec.AppendField(b, fieldSchemaID, d.SchemaID)
	t := d.Tag.value()
	b = codec.AppendField(b, fieldMaker, t.Maker)
	b = codec.AppendField(b, fieldImpact, t.Impact)
	b = codec.AppendFlag(b, fieldMovedMail, t.MovedMail)
	b = codec.AppendField(b, fieldRestore, t.Restore)
	b = codec.AppendField(b, fieldUndoes, t.detail())
	b = codec.AppendField(b, fieldBackupAge, t.BackupAge)
	b = codec.AppendField(b, fieldBackupCommit, t.BackupCommit)
	b = codec.AppendBytesField(b, fieldOtherTails, string(t.OtherTails))
	b = codec.AppendBytesField(b, fieldChangingHeads, string(t.ChangingHeads))
	b = codec.AppendFlag(b, fieldLongTails, t.LongTails)
	b = codec.AppendField(b, fieldPreface, t.preface)
	return codec.EndFields(b)
}

// ReadHead decodes a head of any format that this build reads.
func ReadHead(r *codec.Reader, format int) (d Delta) {
	d.Cell, d.From, d.To = string(r.Bytes()), r.Uint(), r.Uint()
	if format < 3 {
		d.readOldHead(r, format)
	} else {
		d.Stamp, d.Keep, d.Size = ReadStamp(r), r.Int(), r.Int()
		d.readFields(r)
	}
	r.Require(d.From < d.To && d.Keep <= d.Size)
	return d
}

func (d *Delta) readFields(r *codec.Reader) {
	var t tagged
	var detail uint64
	for field := r.Field(); field != 0; field = r.Field() {
		switch field {
		case fieldWake:
			d.Wake = int64(r.Uint())
		case fieldOwesClose:
			d.OwesClose = true
		case fieldSchema:
			d.Schema = cellops.Schema(r.Uint())
		case fieldSchemaID:
			d.SchemaID = cellops.SchemaID(r.Uint())
		case fieldMaker:
			t.Maker = cellops.Maker(r.Uint())
		case fieldImpact:
			t.Impact = cellops.Impact(r.Uint())
		case fieldMovedMail:
			t.MovedMail = true
		case fieldRestore:
			t.Restore = int(r.Int())
		case fieldUndoes:
			detail = r.Uint()
		case fieldBackupAge:
			t.BackupAge = r.Int()
		case fieldBackupCommit:
			t.BackupCommit = r.Uint()
		case fieldOtherTails:
			t.OtherTails = cellops.MigrationTails(r.Bytes())
		case fieldChangingHeads:
			t.ChangingHeads = cellops.MigrationTails(r.Bytes())
		case fieldLongTails:
			t.LongTails = true
		case fieldPreface:
			t.preface = prefaceRole(r.Uint())
		default:
			r.Require(false)
		}
	}
	t.setDetail(detail)
	d.Tag = t.tag()
}

// beyondHistory is more commits than any history has.
const beyondHistory = 1 << 55

// detail is what fieldUndoes holds, which depends on the maker. A program of 0.6.0 refuses a field that it does not know, and keeps this one.
// It would take any commit whose count ends within the history for a restore's, so the other makers' details lie beyond.
func (t tagged) detail() uint64 {
	if t.Cancels || t.Repairs {
		return beyondHistory + uint64(t.LostSince)
	}
	return t.Undoes
}

func (t *tagged) setDetail(detail uint64) {
	switch {
	case detail < beyondHistory:
		t.Undoes = detail
	case t.Maker == cellops.ByApp:
		t.Cancels = true
	case t.Maker == cellops.ByOperator:
		t.Repairs, t.LostSince = true, int64(detail-beyondHistory)
	default:
		t.Undoes = detail
	}
}
