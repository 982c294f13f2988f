package wire

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
)

var example, _ = hex.DecodeString(strings.ReplaceAll("1f000000 1a 07000000 08000000 53454c454354203f 00 00 01000000 00000000 01 feffffffffffffff", " ", ""))

func TestAFrameHasTheBytesOfTheManualsExample(t *testing.T) {
	if got := New(Query, 7).Text("SELECT ?").Flag(false).Flag(false).Uint(1).Text("").Value(int64(-2)).Frame(); !bytes.Equal(got, example) {
		t.Errorf("got %x", got)
	}
}

func TestAFrameOverTheLimitIsSkipped(t *testing.T) {
	stream := bufio.NewReader(bytes.NewReader(append(New(Body, 6).Bytes(make([]byte, 5000)).Frame(), example...)))
	if f, err := Read(stream, 100); err != nil || len(f.Bytes()) > 0 || !strings.Contains(f.Finish().Error(), "over the limit") {
		t.Fatal(f, err)
	}
	if f, err := Read(stream, 100); err != nil || f.Event != 7 || f.Text() != "SELECT ?" {
		t.Fatal(f, err)
	}
}

// A preview's guest can send anything.
func FuzzAFrameIsRefusedOrMeansWhatItWasWrittenFrom(f *testing.F) {
	f.Add(New(Query, 1).Texts([]string{"a", ""}).Value(0.5).Value([]byte{1}).Frame())
	f.Add(New(Query, 1).Uint(1<<32 - 1).Frame())
	f.Add(example)
	f.Fuzz(func(t *testing.T, stream []byte) {
		frame, err := Read(bufio.NewReader(bytes.NewReader(stream)), 1<<10)
		if err != nil {
			return
		}
		again := New(frame.Type, frame.Event).Texts(frame.Texts()).Value(frame.Value()).Value(frame.Value()).Frame()
		if frame.Finish() == nil && !bytes.HasPrefix(stream, again) {
			t.Errorf("%x was read as %x", stream, again)
		}
	})
}
