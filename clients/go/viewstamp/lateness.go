package viewstamp

import "time"

// maxLateTime is how long a worker's renewals may be acknowledged late before it gives its shards to other workers.
const maxLateTime = 15 * time.Second

// lateness lasts from a passed deadline until an acknowledgement leaves over a third of the TTL.
// Each acknowledgement in that time replaces the value.
type lateness struct {
	isLate   bool
	lateTime time.Duration
	// That of the acknowledgement, from clock.Now.
	lastTime time.Duration
	// Closed when the value has been replaced.
	replaced chan struct{}
}

func (l *lateness) isExcessive() bool {
	return l.lateTime >= maxLateTime
}

// createNext returns the value after an acknowledgement that has set deadline.
func (l *lateness) createNext(now, deadline, ttl time.Duration) *lateness {
	next := &lateness{isLate: deadline-now <= ttl/3, lastTime: now, replaced: make(chan struct{})}
	if next.isLate && l.isLate {
		// An outage, in which no other worker could get the shards, adds at most one TTL.
		next.lateTime = l.lateTime + min(now-l.lastTime, ttl)
	}
	return next
}
