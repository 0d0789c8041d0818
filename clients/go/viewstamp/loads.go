package viewstamp

import (
	"math"
	"slices"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	maxBytesPerLoad = 7
	// maxLoadBytes keeps a renewal within 512 loads, and within a frame that a node reads without waiting for a buffer.
	maxLoadBytes = 512 * maxBytesPerLoad
	// maxReportHeaderBytes excludes the set's name.
	maxReportHeaderBytes = 24
	// loadReportDelay separates the renewals of a session whose loads do not fit into one.
	loadReportDelay = 100 * time.Millisecond
)

// ReportLoad sets the present load of an owned shard, in any unit that all workers of the set share. The set then balances
// loads instead of shard counts. The value holds until the next call or the end of the grant. ReportLoad does not block,
// and has no effect if the worker does not own shard. It fails only if load is negative or not finite.
func (m *ShardMembership) ReportLoad(shard int, load float64) error {
	return reportLoad(m.getHolder(shard), shard, load)
}

// reportLoad checks load also if holder is nil.
func reportLoad(holder *shardHolder, shard int, load float64) error {
	if load < 0 || math.IsNaN(load) || math.IsInf(load, 0) {
		return newArgumentError("load=%v of shard=%d is negative or not finite", load, shard)
	}
	if holder != nil {
		rounded := float32(min(load, math.MaxFloat32))
		holder.load.Store(&rounded)
	}
	return nil
}

func (m *ShardMembership) appendHoldersWithLoad(holders []*shardHolder) []*shardHolder {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, holder := range m.holders {
		if holder.load.Load() != nil {
			holders = append(holders, holder)
		}
	}
	return holders
}

// loadCursor divides the loads of one session among consecutive renewals.
type loadCursor struct {
	session *Session
	// The rest of the present round, grouped by membership.
	unsent []*shardHolder
}

// takeReports returns the next loads of the present round, and starts a round if the last has ended.
func (c *loadCursor) takeReports() []*wire.ShardLoadReport {
	if len(c.unsent) == 0 {
		for _, m := range c.session.listMemberships() {
			start := len(c.unsent)
			c.unsent = m.appendHoldersWithLoad(c.unsent)
			// A fixed order gives each shard's reports a regular interval.
			slices.SortFunc(c.unsent[start:], func(a, b *shardHolder) int { return a.shard - b.shard })
		}
	}
	var reports []*wire.ShardLoadReport
	var report *wire.ShardLoadReport
	for remainingBytes := maxLoadBytes; len(c.unsent) > 0; c.unsent = c.unsent[1:] {
		holder := c.unsent[0]
		if isClosed(holder.ownership.released) {
			continue
		}
		shardSet := holder.membership.shardSet
		startsReport := report == nil || report.ShardSet != shardSet
		if startsReport {
			remainingBytes -= maxReportHeaderBytes + len(shardSet)
		}
		if remainingBytes -= maxBytesPerLoad; remainingBytes < 0 {
			return reports
		}
		if startsReport {
			report = &wire.ShardLoadReport{SessionId: c.session.ID(), ShardSet: shardSet}
			reports = append(reports, report)
		}
		report.Shards, report.Loads = append(report.Shards, uint32(holder.shard)), append(report.Loads, *holder.load.Load())
	}
	c.unsent = nil
	return reports
}
