// Package clock provides the clock of leadership deadlines, which is monotonic and counts suspension.
// The monotonic clock of package time stops while the host is suspended.
package clock

import (
	"sync"
	"time"
)

// minGap exceeds the noise between two readings of the clocks of package time.
const minGap = 10 * time.Millisecond

// GapCounter combines a monotonic clock that stops during suspension with the wall clock, which does not.
// A forward step of the wall clock counts as a suspension, so it ends grants early. A backward step is ignored.
type GapCounter struct {
	mutex      sync.Mutex
	lastOffset time.Duration
	totalGap   time.Duration
}

// Advance returns the combined time. readClocks returns the time that each clock has counted since the counter's creation.
func (c *GapCounter) Advance(readClocks func() (monotonic, wall time.Duration)) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monotonic, wall := readClocks()
	offset := wall - monotonic
	if gap := offset - c.lastOffset; gap >= minGap {
		c.totalGap += gap
	}
	c.lastOffset = offset
	return monotonic + c.totalGap
}
