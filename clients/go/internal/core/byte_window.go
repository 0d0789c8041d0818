package core

import "time"

const (
	minWindowBytes = 1 << 20
	maxWindowBytes = 8 << 20
	// targetDelay is how long a call or a ping may wait behind the bytes beyond minWindowBytes.
	targetDelay = 50 * time.Millisecond
	// After estimateLifetime without a result, the sizes of earlier responses predict nothing.
	estimateLifetime = time.Second
)

// byteWindow limits a queue's bytes in flight to those that have recently had their results within targetDelay.
// It counts requests and their expected responses.
type byteWindow struct {
	// What a call is expected to return while no recent response tells more, and the mean of those responses.
	firstResponseBytes, responseBytes int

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

func (w *byteWindow) estimateResponseBytes(now time.Duration) int {
	if now-w.intervalStart > estimateLifetime {
		return max(w.responseBytes, w.firstResponseBytes)
	}
	return w.responseBytes
}

func (w *byteWindow) recordResult(now time.Duration, requestBytes, responseBytes int) {
	w.responseBytes = (3*w.estimateResponseBytes(now) + responseBytes) / 4
	w.resultBytes += requestBytes + responseBytes
	if elapsed := now - w.intervalStart; elapsed >= targetDelay {
		w.intervalStart, w.resultBytes, w.measuredBytes = now, 0, int(time.Duration(w.resultBytes)*targetDelay/elapsed)
	}
}
