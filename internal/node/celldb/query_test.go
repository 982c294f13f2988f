package celldb

import (
	"fmt"
	"testing"
)

func TestAQueryShowsTextThatIsNotUTF8AsItsBytes(t *testing.T) {
	err := new(cell).transact(newPool(t), func(s *Session) error {
		result, err := s.Query(t.Context(), `SELECT CAST(x'636166e9' AS TEXT), 'café'`, 1<<10)
		if got, want := fmt.Sprintf("%s", result.Rows), `[["CAST(x'636166e9' AS TEXT)" "café"]]`; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
