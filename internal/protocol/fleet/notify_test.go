package fleet

import (
	"strings"
	"testing"
)

func TestAReceiverThatMakesNoSenseIsRefused(t *testing.T) {
	for receivers, want := range map[string]string{
		"{on: [end]}":                         "[0].url: want a URL",
		"'http://a', {url: 'http://a'}":       "[1].url: it is listed already",
		"{url: 'http://a', on: [ends]}":       "[0].on: want some of start, hold, verdict, rollback and end",
		"{url: 'http://a', format: markdown}": "[0].format: want json or slack",
	} {
		if _, err := ParseFile([]byte("name: a\nnotify: [" + receivers + "]")); err == nil || !strings.Contains(err.Error(), "line 2: notify"+want) {
			t.Errorf("%s: got %v", receivers, err)
		}
	}
}
