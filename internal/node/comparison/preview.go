package comparison

import (
	"context"
	"net/http"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
)

// A preview's node has the new program, where any other holder has the old one. This file has what follows from that.

// keepsFailure reports whether a job in which the app has not succeeded may be a sample. Its parent's program may well serve the request.
func (o observer) keepsFailure(c *kernel.Call) bool {
	return c.Confined && request.IsClients(o.request)
}

// isFailure reports whether a job's result is the answer to a request that the app has failed.
func isFailure(result any) bool {
	a, _ := result.(reply.Answer)
	return a.Status >= http.StatusInternalServerError
}

// spellingBy asks the old release's process how its program has a word, so that a key which the preview has dropped is shown as a deploy would show it.
// A program of 0.5.0 cannot say.
func spellingBy(old sealed.Process, own spelling) spelling {
	known := map[string]sealed.Spelling{}
	return func(ctx context.Context, word string) sealed.Spelling {
		if _, asked := known[word]; !asked {
			answer, err := old.Spell(ctx, word)
			if err != nil {
				answer = own(ctx, word)
			}
			known[word] = answer
		}
		return known[word]
	}
}
