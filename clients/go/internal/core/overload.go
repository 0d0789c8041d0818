package core

import "time"

const (
	firstWindow = 128
	maxWindow   = 1024

	firstOverloadBackoff = 5 * time.Millisecond
	maxOverloadBackoff   = 500 * time.Millisecond
	maxBackoffLevel      = 7
	// Each of these halves the backoff. So a lasting overload refuses one attempt in nine.
	resultsPerLevel = 8
	timePerLevel    = 2 * time.Second

	// For slowGrowthTime after a refusal, a result adds only slowGrowth to the window.
	slowGrowthTime = 2 * time.Second
	slowGrowth     = 1.0 / 16
)

// overloadControl is the reaction of a queue to refusals: a pause, and fewer calls in flight.
type overloadControl struct {
	window         float64
	pauseStartTime time.Duration
	pausedUntil    time.Duration
	backoffLevel   float64
}

func (o *overloadControl) allowsAttempt(now time.Duration, inFlightCount int) bool {
	return now >= o.pausedUntil && float64(inFlightCount+1) <= o.window
}

func (o *overloadControl) recordResult(now time.Duration) {
	o.backoffLevel = max(0, o.backoffLevel-1.0/resultsPerLevel)
	if now-o.pauseStartTime < slowGrowthTime {
		o.window = min(maxWindow, o.window+slowGrowth)
	} else {
		o.window = min(maxWindow, o.window+1)
	}
}

// recordRefusal ignores attempts from before the last pause. A node draws each delay at random, to spread its clients.
func (o *overloadControl) recordRefusal(now, sendTime, delay time.Duration, inFlightCount int) {
	if sendTime > o.pauseStartTime {
		level := max(0, o.backoffLevel-float64(max(0, now-o.pausedUntil)/timePerLevel))
		o.pausedUntil = now + delay + computeBackoff(int(level), firstOverloadBackoff, maxOverloadBackoff)
		o.pauseStartTime, o.backoffLevel = now, min(level+1, maxBackoffLevel)
		o.window = max(1, min(o.window, float64(inFlightCount))/2)
	}
}
