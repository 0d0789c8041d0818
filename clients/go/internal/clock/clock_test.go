package clock

import (
	"testing"
	"time"
)

func TestGapCounterCountsSuspensionAndIgnoresBackwardSteps(t *testing.T) {
	var counter GapCounter
	for _, step := range []struct {
		name                      string
		monotonic, wall, expected time.Duration
	}{
		{"noise", time.Second, time.Second + time.Microsecond, time.Second},
		{"a suspension of 60 s", 2 * time.Second, 62*time.Second + time.Microsecond, 62 * time.Second},
		{"a backward step", 3 * time.Second, -time.Hour, 63 * time.Second},
		{"a suspension after the backward step", 4 * time.Second, -time.Hour + 11*time.Second, 74 * time.Second},
	} {
		actual := counter.Advance(func() (time.Duration, time.Duration) { return step.monotonic, step.wall })
		if actual != step.expected {
			t.Errorf("after %s: %v, expected %v", step.name, actual, step.expected)
		}
	}
}

func TestNowAdvancesWithSleep(t *testing.T) {
	start := Now()
	time.Sleep(20 * time.Millisecond)
	if elapsed := Now() - start; elapsed < 19*time.Millisecond || elapsed > time.Hour {
		t.Errorf("a sleep of 20 ms took %v", elapsed)
	}
}
