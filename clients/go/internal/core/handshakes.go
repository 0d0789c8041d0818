package core

import (
	"math/rand/v2"
	"time"
)

const (
	// A handshake counts as slow from slowHandshakeDelay after its connection was accepted until handshakeTimeout.
	slowHandshakeDelay = 150 * time.Millisecond
	minSlowNodeCount   = 2
	minAttemptInterval = 500 * time.Millisecond
	maxAttemptInterval = 8 * time.Second
)

// handshakeBackoff spaces all connection attempts of a client while several nodes accept its connections and complete
// no handshake. Those nodes are overloaded, usually by the handshakes of all other clients.
type handshakeBackoff struct {
	// Since the last completed handshake.
	acceptTimes    map[*node]time.Duration
	lastAcceptTime time.Duration
	// From 0.5 to 1.
	jitter float64
}

func (b *handshakeBackoff) allowsAttempt(now time.Duration) bool {
	slowCount := 0
	for _, acceptTime := range b.acceptTimes {
		if age := now - acceptTime; age >= slowHandshakeDelay && age < handshakeTimeout {
			slowCount++
		}
	}
	if slowCount < minSlowNodeCount {
		return true
	}
	interval := min(maxAttemptInterval, minAttemptInterval<<min(slowCount-minSlowNodeCount, 8))
	return float64(now-b.lastAcceptTime) >= b.jitter*float64(interval)
}

func (b *handshakeBackoff) recordAccept(n *node, now time.Duration) {
	if b.acceptTimes == nil {
		b.acceptTimes = map[*node]time.Duration{}
	}
	b.acceptTimes[n], b.lastAcceptTime, b.jitter = now, now, (1+rand.Float64())/2
}

// recordFailure forgets a prompt failure, as at a proxy whose node is dead.
func (b *handshakeBackoff) recordFailure(n *node, now time.Duration) {
	if now-b.acceptTimes[n] < slowHandshakeDelay {
		delete(b.acceptTimes, n)
	}
}

func (b *handshakeBackoff) recordCompletion() {
	clear(b.acceptTimes)
}
