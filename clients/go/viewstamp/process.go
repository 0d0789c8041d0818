package viewstamp

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	// processNumberTimeout bounds how long an outage of the catalog delays the first join.
	processNumberTimeout = time.Second
	joinRetryDelay       = 250 * time.Millisecond
)

// processRecord holds what the joins of one client with one instance id tell a set, so that it can order processes.
type processRecord struct {
	id              uint64
	firstNamespace  string
	firstGeneration int64
	// Requests the number once. A request after a failure could return a number above a successor's.
	getNumber func() int64

	mutex         sync.Mutex
	predecessorID uint64
	// By namespace.
	incarnations map[string]int64
	// These two serve only groups below feature level 4, which ignore the identity.
	startMicros int64
	hasSentJoin bool
}

// getProcessRecord creates the record at the first join, whose session is lease.
func (c *Client) getProcessRecord(instanceID string, lease *lease) *processRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processes[instanceID] == nil {
		c.processes[instanceID] = &processRecord{
			id:              1 + rand.Uint64N(math.MaxUint64),
			firstNamespace:  lease.channel.Namespace,
			firstGeneration: lease.reference.Generation,
			getNumber:       sync.OnceValue(func() int64 { return requestProcessNumber(lease) }),
			incarnations:    map[string]int64{},
			startMicros:     time.Now().UnixMicro(),
		}
	}
	return c.processes[instanceID]
}

// requestProcessNumber returns 0 after a failure.
func requestProcessNumber(lease *lease) int64 {
	ctx, cancel := context.WithTimeout(context.Background(), processNumberTimeout)
	defer cancel()
	request := &wire.Request{Body: &wire.Request_Admin{Admin: &wire.AdminRequest{
		TimeoutMillis: uint32(processNumberTimeout.Milliseconds()),
		Body:          &wire.AdminRequest_AllocateProcessNumber{AllocateProcessNumber: &wire.NamespaceName{Namespace: lease.channel.Namespace}},
	}}}
	return lease.client.pool.SendToAnyNode(ctx, request, processNumberTimeout/4, func(response *wire.Response) bool {
		// A node of release 0.3.0 does not know the request.
		return response.GetAdmin().GetProcessNumber() != 0 || response.GetFailure().GetCode() == wire.FailureCode_INVALID_ARGUMENT
	}).GetAdmin().GetProcessNumber()
}

// executeJoin fails with INSTANCE_REPLACED if a later process has the instance id. It stops retrying when ctx is done.
func (p *processRecord) executeJoin(ctx context.Context, lease *lease, request *wire.JoinShardSetRequest) (*wire.ShardMembershipInfo, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		p.addIdentity(request, lease.channel.Namespace, p.getNumber())
		info, err := sendJoin(lease, request)
		switch {
		case err == nil:
			p.recordResult(info, lease.channel.Namespace)
			return info, nil
		case hasCode(err, wire.FailureCode_ALREADY_EXISTS) && hasShardSet(lease, request.ShardSet):
			// Below feature level 4, a replacement has the code of an election that is named like a shard.
			// Such an election prevents only the creation of a set.
			return nil, newError(wire.FailureCode_INSTANCE_REPLACED, "%v", err)
		case !hasCode(err, wire.FailureCode_INSTANCE_IN_USE):
			return nil, err
		case isFirstAttempt:
			lease.client.logger.Warn("viewstamp: a join waits for its instance id", "error", err)
		}
		select {
		case <-time.After(joinRetryDelay):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func (p *processRecord) addIdentity(request *wire.JoinShardSetRequest, namespace string, number int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request.Process = &wire.ProcessIdentity{Id: p.id, Number: number, PredecessorId: p.predecessorID}
	if namespace == p.firstNamespace {
		request.Process.StartGeneration = p.firstGeneration
	}
	request.Incarnation, request.StartMicros = p.incarnations[namespace], p.startMicros
	request.StartedElsewhere = namespace != p.firstNamespace || (p.hasSentJoin && request.Incarnation == 0)
	p.hasSentJoin = true
}

func (p *processRecord) recordResult(info *wire.ShardMembershipInfo, namespace string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.incarnations[namespace] = max(p.incarnations[namespace], info.Incarnation)
	p.predecessorID = cmp.Or(p.predecessorID, info.PredecessorId)
	p.startMicros = max(p.startMicros, info.StartMicros)
}

func hasShardSet(lease *lease, shardSet string) bool {
	request := &wire.Request{Body: &wire.Request_GetShardSet{GetShardSet: &wire.GetShardSetRequest{ShardSet: shardSet}}}
	_, failure := lease.channel.StartRead(lease.ctx, request, core.CallOptions{Timeout: lease.client.timeout, Group: lease.group}).Wait()
	return failure == nil
}
