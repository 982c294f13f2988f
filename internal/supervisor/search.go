package supervisor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/logs"
)

// longestFound bounds one line of a search. A longer line is not cut, since that could leave part of a secret, which could not be masked.
const longestFound = 256 << 10

// search looks through the logs of a fleet's nodes, removed ones included. The host reads one log at a time, however many ask.
func (s *Supervisor) search(ctx context.Context, o logs.Order) (found logs.Found, _ error) {
	for _, log := range s.logsOf(o.FleetID) {
		if log.used.Before(o.Since) || found.More && log.used.Before(found.Entries[0].Time) {
			break
		}
		s.searching.Lock()
		own, err := searchLog(ctx, s.home(log.name).log(), o)
		s.searching.Unlock()
		if err != nil {
			return found, err
		}
		release := s.processOf(log.name).Node.Release
		for i := range own.Entries {
			own.Entries[i].Node, own.Entries[i].Host, own.Entries[i].Release = log.name, s.config.Name, release
		}
		found.Merge(own, o.Lines)
	}
	return found, nil
}

// fileClockLag is how far the time of a file's last write may be behind the writer's clock.
const fileClockLag = 20 * time.Millisecond

func lastWrite(info fs.FileInfo) time.Time { return info.ModTime().Add(fileClockLag) }

// logsOf lists the fleet's nodes that have a log, with the time of its last write, latest first.
func (s *Supervisor) logsOf(fleetID string) (list []cached) {
	for _, entry := range listDir(s.homes()) {
		if info, err := os.Stat(s.home(entry.name).log()); err == nil && s.belongs(entry.name, fleetID) {
			list = append(list, cached{name: entry.name, used: lastWrite(info)})
		}
	}
	slices.SortFunc(list, func(a, b cached) int { return b.used.Compare(a.used) })
	return list
}

func searchLog(ctx context.Context, path string, o logs.Order) (logs.Found, error) {
	if ctx.Err() != nil {
		return logs.Found{}, context.Cause(ctx)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return logs.Found{}, nil
	} else if err != nil {
		return logs.Found{}, err
	}
	defer file.Close()
	kept, err := readKept(file)
	if err != nil {
		return logs.Found{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return logs.Found{}, err
	}
	return searchText(string(kept), lastWrite(info), o), nil
}

// searchText goes through a log from its end, which was written at the given time.
func searchText(text string, at time.Time, o logs.Order) (found logs.Found) {
	for room := logs.RoomFor(o.Lines); text != "" && !found.More; {
		text = strings.TrimSuffix(text, "\n")
		start := strings.LastIndexByte(text, '\n') + 1
		line := strings.TrimRight(text[start:], "\r ")
		text = text[:start]
		if own, timed := logs.TimeOf(line); timed {
			at = own
		}
		if line == "" || line == erasedLine || at.Before(o.Since) || !o.Matches(line) {
			continue
		}
		if len(line) > longestFound {
			line = tooLong
		}
		if found.More = !room.Take(line); !found.More {
			found.Entries = append(found.Entries, logs.Entry{Time: at, Line: strings.Clone(line)})
		}
	}
	slices.Reverse(found.Entries)
	return found
}
