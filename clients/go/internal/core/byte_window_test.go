package core

import (
	"testing"
	"time"
)

func TestByteWindowFollowsTheRateOfResults(t *testing.T) {
	var window byteWindow
	now := time.Hour
	for _, step := range []struct{ bytesPerMillisecond, expectedLimit int }{
		{100_000, 5_000_000}, {1_000_000, maxWindowBytes}, {1000, minWindowBytes}, {60_000, 3_000_000},
	} {
		for range 200 {
			now += time.Millisecond
			window.recordResult(now, step.bytesPerMillisecond, 0)
		}
		if limit := window.getLimit(now); limit != step.expectedLimit {
			t.Errorf("limit=%d at %d bytes per millisecond, expected %d", limit, step.bytesPerMillisecond, step.expectedLimit)
		}
	}
	if limit := window.getLimit(now + time.Second); limit != minWindowBytes {
		t.Errorf("limit=%d after a second without results, expected %d", limit, minWindowBytes)
	}
}
