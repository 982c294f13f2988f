package sealed

import "context"

const wordsPath = "/words"

// CountWords returns how often the process's program spells each of some words, or nothing if that cannot be read.
func (p Process) CountWords(ctx context.Context, words []string) ([]int, error) {
	counts, _, err := ask[[]int](ctx, p, wordsPath, words)
	return counts, err
}

func (s *server) countWords(_ context.Context, words []string) ([]int, error) {
	return s.program.Vocabulary.Count(words), nil
}
