package sealed

import (
	"context"

	"sluice.dev/sluice/internal/node/kernel"
)

const wordsPath, spellPath = "/words", "/spell"

// Spelling says whether a program has a word, and whether that is the name of a field.
type Spelling struct{ Has, NamesField bool }

// SpellingIn returns that of a word in a program.
func SpellingIn(program *kernel.Program, word string) Spelling {
	has := program.Vocabulary.Has(word)
	return Spelling{has, has && program.Vocabulary.NamesField(word)}
}

// Spell returns that of a word in the process's program.
func (p Process) Spell(ctx context.Context, word string) (Spelling, error) {
	spelling, _, err := ask[Spelling](ctx, p, spellPath, word)
	return spelling, err
}

func (s *server) spell(_ context.Context, word string) (Spelling, error) {
	return SpellingIn(s.program, word), nil
}

// CountWords returns how often the process's program spells each of some words, or nothing if that cannot be read.
func (p Process) CountWords(ctx context.Context, words []string) ([]int, error) {
	counts, _, err := ask[[]int](ctx, p, wordsPath, words)
	return counts, err
}

func (s *server) countWords(_ context.Context, words []string) ([]int, error) {
	return s.program.Vocabulary.Count(words), nil
}
