package samples

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

// `rollout diff --save` writes these files for each example: the Example in JSON, its cell, and its Replay.
const ExampleFile, CellFile, ReplayFile = "sample.json", "cell.db", "replay.bin"

// Replay is what it takes to run an example on another program, and to compare that with the old release.
type Replay struct {
	// Trial is the event in gob, as a sealed process takes it, but without its cell.
	Trial []byte
	// Runs are those that differed, and Ran is when.
	Runs compare.Runs
	Ran  time.Time
	// FixedTimes is the fleet's.
	FixedTimes bool
}

// Encode is undone by DecodeReplay.
func (r Replay) Encode() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(r)
	return data.Bytes(), err
}

// DecodeReplay returns one that shares no memory with data.
func DecodeReplay(data []byte) (r Replay, _ error) {
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&r)
	return r, err
}

// Mask hides secrets in all the texts and bytes of the runs. It changes what they point to.
func (r *Replay) Mask(mask func(string) string) { maskValue(reflect.ValueOf(&r.Runs).Elem(), mask) }

// maskValue goes by reflection, so that no field which an outcome gains is left out.
func maskValue(v reflect.Value, mask func(string) string) {
	masked := func(inner reflect.Value) reflect.Value {
		own := reflect.New(inner.Type()).Elem()
		own.Set(inner)
		maskValue(own, mask)
		return own
	}
	switch kind := v.Kind(); {
	case !v.CanSet(), v.IsZero():
	case kind == reflect.String:
		v.SetString(mask(v.String()))
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes([]byte(mask(string(v.Bytes()))))
	case kind == reflect.Slice, kind == reflect.Array:
		for i := range v.Len() {
			maskValue(v.Index(i), mask)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			maskValue(v.Field(i), mask)
		}
	case kind == reflect.Map:
		for _, key := range v.MapKeys() {
			v.SetMapIndex(key, masked(v.MapIndex(key)))
		}
	case kind == reflect.Interface:
		v.Set(masked(v.Elem()))
	case kind == reflect.Pointer:
		maskValue(v.Elem(), mask)
	}
}
