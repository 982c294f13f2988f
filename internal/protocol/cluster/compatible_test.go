package cluster

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
)

func TestANewcomerIsKeptOutOnlyByTheWeightOfEvidence(t *testing.T) {
	var accepted, refused, silent error = nil, &rpc.Error{Status: http.StatusUpgradeRequired}, context.DeadlineExceeded
	for name, c := range map[string]struct {
		outcomes []error
		want     error
	}{
		"a new cluster":       {nil, nil},
		"a stopped cluster":   {[]error{silent, errSelf}, nil},
		"one odd member":      {[]error{refused, accepted, silent}, nil},
		"one damaged record":  {[]error{record.ErrDamaged, silent}, nil},
		"another protocol":    {[]error{silent, refused, errSelf}, refused},
		"one odd sympathiser": {[]error{accepted, refused, refused}, refused},
		"another format":      {[]error{record.ErrDamaged, record.ErrDamaged}, record.ErrDamaged},
	} {
		if got := incompatibility(c.outcomes); !errors.Is(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
