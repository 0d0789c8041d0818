package viewstamp

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	// The runtime preempts a goroutine after this time.
	schedulerTimeSlice  = 10 * time.Millisecond
	maxPreparationDelay = time.Second
)

// errAcquired ends a preparation without OnDiscard.
var errAcquired = errors.New("the shard is acquired")

// preparation runs OnPrepare for one preparation id, and OnDiscard unless OnAcquired follows.
type preparation struct {
	membership *ShardMembership
	shard      int
	id         int64
	sequence   *callbackSequence
	startTime  time.Time
	// Done when the preparation has ended.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// Skips OnPrepare unless it has started.
	cancelStart context.CancelFunc
	// Closed once OnPrepare has returned or has been skipped. isStarted is then final.
	returned  chan struct{}
	isStarted bool
}

func (m *ShardMembership) startPreparation(shard int, id int64) *preparation {
	sequence, predecessors := m.lease.client.callbackOrder.addSequence(m, shard, nil)
	p := &preparation{membership: m, shard: shard, id: id, sequence: sequence, startTime: time.Now(), returned: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancelCause(m.activeCtx)
	context.AfterFunc(p.ctx, p.finish)
	startCtx, cancelStart := context.WithCancel(p.ctx)
	p.cancelStart = cancelStart
	// The worker has the state of a shard that it serves, and the set ends that grant only after this result.
	if slices.ContainsFunc(predecessors, (*callbackSequence).hasValidGrant) {
		p.reportResult(true)
	}
	go p.prepareShard(startCtx, predecessors)
	return p
}

func (p *preparation) prepareShard(startCtx context.Context, predecessors []*callbackSequence) {
	defer close(p.returned)
	if !waitForSequences(startCtx, predecessors) {
		return
	}
	m, client := p.membership, p.membership.lease.client
	// One preparation per processor needs no pacing, so the application's own load cannot keep all from starting.
	select {
	case client.unpacedSlots <- struct{}{}:
		defer func() { <-client.unpacedSlots }()
	case client.schedulerSlots <- struct{}{}:
		waitForScheduler(startCtx)
		<-client.schedulerSlots
	case <-startCtx.Done():
	}
	if startCtx.Err() != nil {
		return
	}
	p.isStarted = true
	err := m.listener.OnPrepare(p.ctx, p.shard)
	if p.ctx.Err() != nil {
		return
	}
	if err != nil {
		m.lease.client.logger.Warn("viewstamp: the preparation of a shard has failed", "shard_set", m.shardSet, "shard", p.shard, "error", err)
	}
	p.reportResult(err == nil)
}

func (p *preparation) reportResult(isPrepared bool) {
	m := p.membership
	if now := time.Now(); isPrepared {
		m.lastPreparedTime.Store(&now)
	}
	m.reporter.addResult(m, &wire.ReportPreparationsRequest_Result{Shard: uint32(p.shard), Id: p.id, Failed: !isPrepared})
}

// waitForScheduler slows the starts of preparations with the square of the scheduler's delay. Hundreds of them that
// compute would otherwise delay each step of a release or a renewal by seconds.
func waitForScheduler(ctx context.Context) {
	startTime := time.Now()
	runtime.Gosched()
	if sliceCount := time.Since(startTime) / schedulerTimeSlice; sliceCount > 0 {
		select {
		case <-time.After(min(sliceCount*sliceCount*schedulerTimeSlice, maxPreparationDelay)):
		case <-ctx.Done():
		}
	}
}

// getRemainingTime returns what is left of PreparationTimeout. As in the set, each completed preparation restarts it.
func (p *preparation) getRemainingTime() time.Duration {
	elapsed := time.Since(p.startTime)
	if preparedTime := p.membership.lastPreparedTime.Load(); preparedTime != nil {
		elapsed = min(elapsed, time.Since(*preparedTime))
	}
	return max(0, p.membership.options.PreparationTimeout-elapsed)
}

// markAcquired ends the preparation without OnDiscard, and returns false if it has ended before.
func (p *preparation) markAcquired() bool {
	p.cancel(errAcquired)
	return errors.Is(context.Cause(p.ctx), errAcquired)
}

func (p *preparation) finish() {
	m := p.membership
	<-p.returned
	if p.isStarted && !errors.Is(context.Cause(p.ctx), errAcquired) && m.listener.OnDiscard != nil {
		m.listener.OnDiscard(p.shard)
	}
	m.lease.client.callbackOrder.finishSequence(p.sequence)
}

// preparationReporter sends one report at a time, with all results that have accumulated.
type preparationReporter struct {
	mutex sync.Mutex
	// By shard. A result replaces that of an earlier preparation.
	results   map[uint32]*wire.ReportPreparationsRequest_Result
	isSending bool
}

func (r *preparationReporter) addResult(m *ShardMembership, result *wire.ReportPreparationsRequest_Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.results == nil {
		r.results = map[uint32]*wire.ReportPreparationsRequest_Result{}
	}
	r.results[result.Shard] = result
	if !r.isSending {
		r.isSending = true
		go r.sendResults(m)
	}
}

func (r *preparationReporter) sendResults(m *ShardMembership) {
	for results := r.takeResults(); len(results) > 0; results = r.takeResults() {
		request := &wire.ReportPreparationsRequest{ShardSet: m.shardSet, Session: m.lease.reference, Results: results}
		_, err := m.lease.startCommand(&wire.Command{Body: &wire.Command_ReportPreparations{ReportPreparations: request}}).waitForResult()
		if err != nil && m.activeCtx.Err() == nil {
			m.lease.client.logger.Warn("viewstamp: a report of preparations was refused", "shard_set", m.shardSet, "error", err)
		}
	}
}

func (r *preparationReporter) takeResults() []*wire.ReportPreparationsRequest_Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results := slices.Collect(maps.Values(r.results))
	r.results, r.isSending = nil, len(results) > 0
	return results
}
