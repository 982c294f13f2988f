package cli

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestASecretIsReadWholeFromATerminal(t *testing.T) {
	for name, c := range map[string]struct {
		// A second passes after each burst.
		bursts []string
		want   string
		err    error
	}{
		"typed":                {bursts: []string{"a", "b", "\r", "later"}, want: "ab\n"},
		"corrected":            {bursts: []string{"x\x15", "\x7faé", "\x7f", "b\r"}, want: "ab\n"},
		"pasted":               {bursts: []string{"one\rtwo\r\nthree\n"}, want: "one\ntwo\nthree\n"},
		"pasted, then entered": {bursts: []string{"one\rtwo", "\r"}, want: "one\ntwo\n"},
		"interrupted":          {bursts: []string{"a", "\x03"}, err: errInterrupted},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				input, keyboard := io.Pipe()
				go func() {
					defer keyboard.Close()
					for _, burst := range c.bursts {
						_, _ = io.WriteString(keyboard, burst)
						time.Sleep(time.Second)
					}
				}()
				if got, err := readKeys(t.Context(), input); string(got) != c.want || !errors.Is(err, c.err) {
					t.Errorf("got %q, %v", got, err)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}
