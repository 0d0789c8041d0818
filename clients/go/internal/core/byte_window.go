package core

import "time"

const (
	minWindowBytes = 1 << 20
	maxWindowBytes = 8 << 20
	// targetDelay is how long a renewal or a ping may wait behind the bytes beyond minWindowBytes.
	targetDelay = 50 * time.Millisecond
)

// byteWindow limits a queue's bytes in flight to those that have recently had their results within targetDelay.
type byteWindow struct {
	intervalStart time.Duration
	// The bytes of the results since intervalStart, and per targetDelay in the interval before.
	resultBytes   int
	measuredBytes int
}

func (w *byteWindow) getLimit(now time.Duration) int {
	if now-w.intervalStart > 2*targetDelay {
		return minWindowBytes
	}
	return min(max(w.measuredBytes, minWindowBytes), maxWindowBytes)
}

func (w *byteWindow) recordResult(now time.Duration, requestBytes int) {
	w.resultBytes += requestBytes
	if elapsed := now - w.intervalStart; elapsed >= targetDelay {
		*w = byteWindow{intervalStart: now, measuredBytes: int(time.Duration(w.resultBytes) * targetDelay / elapsed)}
	}
}
