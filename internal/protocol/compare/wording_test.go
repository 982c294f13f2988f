package compare

import (
	"slices"
	"strings"
	"testing"
)

func TestOnlyWordsThatHaveLeftTheProgramAreAChangeOfWording(t *testing.T) {
	const oldProgram, page = `Hello, ! Your cart is paid due`, `Hello, Ada! Your cart is paid: $5 TOKEN`
	for name, c := range map[string]struct {
		program, page string
		reworded      bool
	}{
		"other words":                {`Welcome back . Your basket is paid due`, `Welcome back Ada. Your basket is paid: $5 TOKEN`, true},
		"fewer words":                {`! Your cart is paid due`, `Ada! Your cart is paid: $5 TOKEN`, true},
		"another branch":             {oldProgram, `Hello, Ada! Your cart is due: $5 TOKEN`, false},
		"a branch that has gone":     {`Hello, ! Your cart is due`, `Hello, Ada! Your cart is due: $5 TOKEN`, false},
		"other words, and no name":   {`Welcome ! Your cart is paid due`, `Welcome! Your cart is paid: $5 TOKEN`, false},
		"other words, and a number":  {`Welcome ! Your cart is paid due`, `Welcome Ada! Your cart is paid: $6 TOKEN`, false},
		"other words, and a sign":    {`Welcome ! Your cart is paid due`, `Welcome Ada! Your cart is paid: -$5 TOKEN`, false},
		"new words for the old ones": {oldProgram + ` Something broke`, `Something broke`, false},
	} {
		counts := countWords(WordsOf(oldProgram), WordsOf(c.program))
		usage := func(words []string) (more []int) {
			for _, word := range words {
				more = append(more, counts[word][1]-counts[word][0])
			}
			return more
		}
		answer := func(text, token string) Outcome {
			return Outcome{Ending: "200", Body: []byte(strings.ReplaceAll(text, "TOKEN", token))}
		}
		runs := Runs{Old: answer(page, "xq"), New: answer(c.page, "zv"), Again: answer(page, "kw")}
		if runs.Compare(program).Differing() == nil {
			t.Errorf("%s: without the programs' words, it is no difference", name)
		}
		if got := runs.CompareButWording(program, usage); (got.Differing() == nil) != c.reworded || c.reworded && got.Skip != Reworded {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestABlankPageIsNoChangeOfWording(t *testing.T) {
	allGone := func(words []string) []int { return slices.Repeat([]int{-1}, len(words)) }
	old, blank := answer("text/html", "<form><button>Sign in</button></form>"), answer("text/html", "<form></form>")
	if got := (Runs{Old: old, New: blank, Again: old}).CompareButWording(program, allGone); got.Differing() == nil {
		t.Errorf("got %+v", got)
	}
}
