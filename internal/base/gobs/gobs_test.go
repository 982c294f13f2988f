package gobs_test

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/gobs"
)

type (
	inner struct{ Words map[string][]string }
	outer struct {
		Name  string
		Inner *inner
		Bytes []byte
		Nil   io.Reader
	}
)

// The first has no inner, so its type must be described before it is met.
var values = []outer{{Name: "a"}, {Inner: &inner{map[string][]string{"b": {"c"}}}}, {Bytes: bytes.Repeat([]byte{1}, 1<<20)}, {}, {Name: strings.Repeat("d", 200)}}

func stream(t *testing.T, encoder func(io.Writer) func(any) error) []byte {
	var out bytes.Buffer
	encode := encoder(&out)
	for _, v := range values {
		if err := encode(v); err != nil {
			t.Fatal(err)
		}
	}
	return out.Bytes()
}

func plain(w io.Writer) func(any) error { return gob.NewEncoder(w).Encode }

func TestStreamsAreThoseOfPackageGob(t *testing.T) {
	want := stream(t, plain)
	for range 3 {
		if got := stream(t, func(w io.Writer) func(any) error { return gobs.NewEncoder(w).Encode }); !bytes.Equal(got, want) {
			t.Fatal("the stream differs")
		}
		d, got := gobs.NewDecoder(bytes.NewReader(want)), make([]outer, len(values))
		for i := range got {
			if err := d.Decode(&got[i]); err != nil {
				t.Fatal(err)
			}
		}
		if err := d.Decode(new(outer)); !reflect.DeepEqual(got, values) || !errors.Is(err, io.EOF) {
			t.Fatalf("other values were read, and then %v", err)
		}
	}
}

func TestABrokenStreamHarmsNoLaterOne(t *testing.T) {
	var out bytes.Buffer
	if err := plain(&out)(values[1]); err != nil {
		t.Fatal(err)
	}
	whole := out.Bytes()
	for at := range whole {
		if err := gobs.NewDecoder(bytes.NewReader(whole[:at])).Decode(new(outer)); err == nil {
			t.Errorf("a stream that is cut at %d was read", at)
		}
		garbled := bytes.Clone(whole)
		garbled[at] ^= 0xfe
		_ = gobs.NewDecoder(bytes.NewReader(garbled)).Decode(new(outer)) // It may well be another value.
		var got outer
		if err := gobs.NewDecoder(bytes.NewReader(whole)).Decode(&got); err != nil || !reflect.DeepEqual(got, values[1]) {
			t.Fatalf("after damage at %d: %v, %v", at, got, err)
		}
	}
}
