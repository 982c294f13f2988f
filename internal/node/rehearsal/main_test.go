package rehearsal_test

import (
	"os"
	"testing"
)

func TestMain(m *testing.M) {
	if settings := os.Getenv(successorVariable); settings != "" {
		beSuccessor(settings)
		return
	}
	os.Exit(m.Run())
}
