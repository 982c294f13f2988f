package nodelog

import (
	"context"
	"fmt"
	"path"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// A preview may store anything, so its survey reads at most so many keys, and returns at most so many logs.
// An honest one has a log or two, and leaves one key for each node that it loses.
const mostPreviewKeys, mostPreviewLogs = 100_000, 5000

// Survey maps each node whose log has more than a seal to where it ends. That of a live node soon changes.
func Survey(ctx context.Context, s record.Store) (map[string]string, error) {
	last, err := SurveyOwn(ctx, s)
	if err != nil {
		return nil, err
	}
	// Safeguard: a janitor that sees logs in lanes.
	return last, surveyLanes(ctx, s, last)
}

// SurveyBusyLanes is the part of Survey that SurveyOwn leaves out. Its cost does not grow with the lanes that have come and gone.
func SurveyBusyLanes(ctx context.Context, s record.Store) (map[string]string, error) {
	lanes, err := listBusyLanes(ctx, s)
	if err != nil {
		return nil, err
	}
	last := map[string]string{}
	return last, lanes.addHeads(ctx, s, last)
}

// SurveyOwn is Survey without the lanes. It reads no object.
func SurveyOwn(ctx context.Context, s record.Store) (map[string]string, error) {
	return surveyOwn(ctx, s, func(int, int) error { return nil })
}

// SurveyPreview is SurveyOwn for a fleet whose code is not trusted. It fails with bucket.ErrTooLarge if that has stored too much.
func SurveyPreview(ctx context.Context, s record.Store) (map[string]string, error) {
	return surveyOwn(ctx, s, func(keys, logs int) error {
		if keys > mostPreviewKeys || logs > mostPreviewLogs {
			return fmt.Errorf("%w: the preview has over %d logs, or over %d keys in them", bucket.ErrTooLarge, mostPreviewLogs, mostPreviewKeys)
		}
		return nil
	})
}

// surveyOwn stops if check fails. That is told after each key how many have been read, and how many logs found.
func surveyOwn(ctx context.Context, s record.Store, check func(keys, logs int) error) (map[string]string, error) {
	last, keys, previous := map[string]string{}, 0, ""
	visit := func(info bucket.Info) error {
		node := path.Base(path.Dir(info.Key))
		_, found := last[node]
		isSeal := strings.HasPrefix(info.Key, logsPrefix) && info.Size == int64(len(seal))
		if found || node == previous || !isSeal {
			last[node] = info.Key
		}
		keys, previous = keys+1, node
		return check(keys, len(last))
	}
	for _, prefix := range []string{tailsPrefix, logsPrefix} {
		if err := s.Walk(ctx, prefix, "", visit); err != nil {
			return nil, err
		}
	}
	return last, nil
}
