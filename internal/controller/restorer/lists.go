package restorer

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	listsPrefix = "lists/"
	// itemsPerPart keeps each object to about two megabytes.
	itemsPerPart  = 10_000
	parallelParts = 8
)

func partKey(id int, list fleet.SavedList, part int) string {
	return fmt.Sprintf("%s%d/%s-%d", listsPrefix, id, list.Tag, part)
}

// saveList stores items under a new tag. So a list that an earlier leader saves late replaces nothing, and goes with the rest of its restore.
func saveList[T any](ctx context.Context, store record.Store, id int, items []T) (fleet.SavedList, error) {
	parts := slices.Collect(slices.Chunk(items, itemsPerPart))
	list := fleet.SavedList{Tag: rand.Text()[:10], Parts: len(parts)}
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(parallelParts)
	for i, part := range parts {
		saving.Go(func() error {
			_, err := record.Swap(ctx, store, partKey(id, list, i), record.Record[[]T]{}, part)
			return err
		})
	}
	return list, saving.Wait()
}

func loadList[T any](ctx context.Context, store record.Store, id int, list fleet.SavedList) ([]T, error) {
	parts := make([][]T, list.Parts)
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(parallelParts)
	for i := range parts {
		loading.Go(func() error {
			part, err := record.Read[[]T](ctx, store, partKey(id, list, i))
			parts[i] = part.Value
			return err
		})
	}
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(parts...), nil
}

// deleteForgottenLists deletes those of the restores that the record once had, and no longer has.
func (s *Restorer) deleteForgottenLists(all fleet.Restores) error {
	listed, err := s.Store.List(s.ctx, listsPrefix, "")
	if err != nil {
		return err
	}
	var keys []string
	for _, info := range listed {
		number, _, _ := strings.Cut(strings.TrimPrefix(info.Key, listsPrefix), "/")
		id, err := strconv.Atoi(number)
		if _, remembered := all.Get(id); err == nil && id <= all.Last && !remembered {
			keys = append(keys, info.Key)
		}
	}
	return s.Store.Delete(s.ctx, keys)
}
