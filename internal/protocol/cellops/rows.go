package cellops

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"sluice.dev/sluice/internal/base/codec"
)

// Rows has the values of some rows, one after another, each with the type that SQLite gave it.
type Rows []byte

// Each value begins with one of these.
const (
	nullValue = iota
	integerValue
	realValue
	textValue
	blobValue
)

// With appends a value, which is nil, an int64, a float64, a string or bytes.
func (rows Rows) With(value any) Rows {
	switch v := value.(type) {
	case int64:
		return codec.AppendInt(append(rows, integerValue), uint64(v))
	case float64:
		return codec.AppendInt(append(rows, realValue), math.Float64bits(v))
	case string:
		return codec.AppendBytes(append(rows, textValue), v)
	case []byte:
		return codec.AppendBytes(append(rows, blobValue), v)
	}
	return append(rows, nullValue)
}

// Each calls see with each row of so many columns. The row lasts only for the call.
func (rows Rows) Each(columns int, see func(row []any) error) error {
	r, row := codec.NewReader(rows), make([]any, columns)
	for r.Require(columns > 0); r.More(); {
		for i := range row {
			row[i] = readValue(r)
		}
		if err := see(row); err != nil {
			return err
		}
	}
	return r.Finish()
}

func readValue(r *codec.Reader) any {
	switch r.Uint() {
	case integerValue:
		return int64(r.Uint())
	case realValue:
		return math.Float64frombits(r.Uint())
	case textValue:
		return string(r.Bytes())
	case blobValue:
		return r.Bytes()
	}
	return nil
}

// Shown returns a value as a Result has it, which JSON can carry.
func Shown(value any) any {
	switch v := value.(type) {
	case []byte:
		return fmt.Sprintf("x'%x'", v)
	case float64:
		if math.IsInf(v, 0) {
			return strings.TrimPrefix(fmt.Sprint(v), "+")
		}
	case string:
		if !utf8.ValidString(v) { // JSON would show each wrong byte as the same character.
			return fmt.Sprintf("CAST(x'%x' AS TEXT)", v)
		}
	}
	return value
}
