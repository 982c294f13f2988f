package door

import "time"

const (
	// A quota is used up once usedShare of it is. The kernel counts it for each quotaPeriod.
	usedShare, quotaPeriod = 0.9, 100 * time.Millisecond
	// readQuotaEvery is how often an overloaded door looks whether that has changed.
	readQuotaEvery = 5 * time.Second
)

// quota knows whether a process has processor time to spare. One that has used up its quota is stopped now and then, and seems to have idle cores in between.
type quota struct {
	cores        float64
	read, looked time.Time
	used, spare  time.Duration
}

func (q *quota) isUsedUp(now time.Time, load Load) bool {
	if now.Sub(q.read) >= readQuotaEvery {
		q.read, q.cores = now, load.Quota()
	}
	if q.cores == 0 {
		return false
	}
	share := func(span time.Duration) time.Duration { return time.Duration(usedShare * q.cores * float64(span)) }
	used, most := load.Used(), share(quotaPeriod)
	q.spare = min(max(q.spare+share(min(now.Sub(q.looked), readQuotaEvery))-(used-q.used), -most), most)
	q.looked, q.used = now, used
	return q.spare < 0
}
