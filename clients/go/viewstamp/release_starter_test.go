package viewstamp

import (
	"testing"

	"viewstamp.io/viewstamp.git/clients/go/internal/clock"
)

// The mutex stops each shard's own goroutine, as a long run queue does.
func TestLossStartsEveryReleaseWithoutTheGoroutinesOfTheShards(t *testing.T) {
	const shardCount = 20
	for expectedReason, endPeriod := range map[LossReason]func(*lease){
		DeadlinePassed: func(l *lease) { l.period.Load().setDeadline(clock.Now()) },
		SessionEnded:   func(l *lease) { l.end("it was revoked") },
	} {
		t.Run(string(expectedReason), func(t *testing.T) {
			reasons, unblocked := make(chan LossReason, 2*shardCount), make(chan struct{})
			defer close(unblocked)
			m := joinSet(openSession(connectToCluster(t)), createName(), shardCount, &ShardListener{
				OnReleased: func(_ int, _ FencingToken, reason LossReason) {
					reasons <- reason
					<-unblocked
				},
			}, ShardOptions{})
			waitForShardCount(t, m, shardCount)
			m.mutex.RLock()
			defer m.mutex.RUnlock()

			endPeriod(m.lease)

			for range shardCount {
				checkEqual(t, "the reason", receiveValue(t, reasons), expectedReason)
			}
		})
	}
}
