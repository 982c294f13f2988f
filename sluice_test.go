package sluice_test

import (
	"database/sql"
	"testing"
)

// A second driver of the same name would panic as the app starts.
func TestTheLibraryRegistersNoDriver(t *testing.T) {
	if names := sql.Drivers(); len(names) > 0 {
		t.Errorf("importing the library registers %q", names)
	}
}
