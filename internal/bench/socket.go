package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
)

const (
	smallMessage, largeMessage = 100, 256 << 10
	// typingRate is about what three people send.
	typingRate = 30
)

// messages times one WebSocket whose every message is a transaction.
func (s *session) messages(ctx context.Context, r *Result) error {
	waits, _, err := s.talk(ctx, r, traffic.Talk{Bytes: smallMessage, Rate: typingRate})
	if err != nil {
		return err
	}
	r.headline("typing_p50_ms", fmt.Sprintf("wait at %d messages a second, p50", typingRate), ms(waits.Quantile(0.5)))
	if waits, _, err = s.talk(ctx, r, traffic.Talk{Bytes: smallMessage, Rate: s.Rate}); err != nil {
		return err
	}
	r.describeTalk("message", s.Rate, waits)
	_, rate, err := s.talk(ctx, r, traffic.Talk{Bytes: smallMessage, Ahead: 2000})
	if err != nil {
		return err
	}
	r.headline("messages_per_s", "most messages each second", rate)
	_, rate, err = s.talk(ctx, r, traffic.Talk{Bytes: largeMessage, Ahead: 32})
	r.headline("large_mb_per_s", "most MB each second, in messages of 256 KiB", rate*largeMessage/1e6)
	return err
}

// signals times one whose messages are not saved.
func (s *session) signals(ctx context.Context, r *Result) error {
	waits, _, err := s.talk(ctx, r, traffic.Talk{Bytes: smallMessage, Rate: s.Rate, Signals: true})
	if err != nil {
		return err
	}
	r.describeTalk("signal", s.Rate, waits)
	// Too few are on their way for any to be dropped.
	_, rate, err := s.talk(ctx, r, traffic.Talk{Bytes: smallMessage, Ahead: 256, Signals: true})
	r.headline("signals_per_s", "most signals each second", rate)
	return err
}

// broadcasts times the messages of one cell to many WebSockets, which get --rate of them a second in all.
func (s *session) broadcasts(ctx context.Context, r *Result) error {
	const rate = 10
	client := traffic.NewClient(s.target(s.Fleet, 1))
	defer client.Close()
	all, err := client.Address(ctx, traffic.Talk{Bytes: smallMessage, Rate: rate, Lasts: max(s.Hold, time.Second)}, max(int(s.Rate)/rate, 1))
	if err != nil {
		return err
	}
	var waits worker.Histogram
	for _, wait := range slices.Concat(all...) {
		waits.Observe(wait)
	}
	r.headline("sockets", "sockets", float64(len(all)))
	r.describeTalk("broadcast", rate, waits)
	return nil
}

func (r *Result) describeTalk(what string, rate float64, waits worker.Histogram) {
	label := fmt.Sprintf("wait at %s %ss a second, ", grouped(rate), what)
	r.headline(what+"_p50_ms", label+"p50", ms(waits.Quantile(0.5)))
	r.headline(what+"_p99_ms", label+"p99", ms(waits.Quantile(0.99)))
}

// talk uses a new cell for the --hold time, and returns the waits and how many messages came back each second.
func (s *session) talk(ctx context.Context, r *Result, t traffic.Talk) (waits worker.Histogram, rate float64, _ error) {
	client := traffic.NewClient(s.target(s.Fleet, 1))
	defer client.Close()
	t.Lasts = max(s.Hold, time.Second)
	began := time.Now()
	missing, err := client.Talk(ctx, t, waits.Observe)
	if missing > 0 {
		r.missf("%d messages were still on their way at the end", missing)
	}
	return waits, float64(waits.Count) / time.Since(began).Seconds(), err
}
