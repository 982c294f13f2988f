package cli

import (
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
)

func TestAPreviewThatLacksItsSeedIsToldToTryAgainOnlyIfThatCanHelp(t *testing.T) {
	for status, helps := range map[int]bool{http.StatusBadRequest: false, http.StatusConflict: false, http.StatusServiceUnavailable: true} {
		err := plantingFailure("pr-1.notes", &rpc.Error{Status: status, Message: "no"})
		if isBadInput(err) || strings.Contains(err.Error(), "again") != helps {
			t.Errorf("%d gives %v, which is bad input: %t", status, err, isBadInput(err))
		}
	}
}
