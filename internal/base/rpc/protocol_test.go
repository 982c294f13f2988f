package rpc

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

func TestBuildsWorkTogetherIfTheyShareAProtocol(t *testing.T) {
	for _, c := range []struct {
		a, b protocols
		want bool
	}{
		{protocols{1, 1}, protocols{1, 1}, true},
		{protocols{1, 1}, protocols{1, 2}, true},
		{protocols{1, 2}, protocols{2, 3}, true},
		{protocols{1, 1}, protocols{2, 2}, false},
		{protocols{1, 2}, protocols{3, 10}, false},
	} {
		if c.a.overlap(c.b.String()) != c.want || c.b.overlap(c.a.String()) != c.want {
			t.Errorf("%s and %s: want %t, whichever calls", c.a, c.b, c.want)
		}
	}
	for _, stated := range []string{"", "-1", "2-1", "1-x", "one"} {
		if (protocols{1, 2}).overlap(stated) {
			t.Errorf("%q was accepted", stated)
		}
	}
}

func TestThisVersionHasAProtocolOfItsOwn(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := regexp.MustCompile(`(?m)^Protocols? .*?(\d+), format`).FindAllStringSubmatch(string(changelog), 2)
	if newest[0][1] != fmt.Sprint(Protocol) || newest[1][1] != fmt.Sprint(Protocol-1) {
		t.Errorf("this build speaks protocol %d, and the changelog begins with %q", Protocol, newest)
	}
}
