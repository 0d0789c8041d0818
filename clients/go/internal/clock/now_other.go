//go:build !linux

package clock

import "time"

var (
	origin  = time.Now()
	counter GapCounter
)

// Now returns the time since an arbitrary origin.
func Now() time.Duration {
	return counter.Advance(func() (monotonic, wall time.Duration) {
		now := time.Now()
		return now.Sub(origin), time.Duration(now.UnixNano() - origin.UnixNano())
	})
}
