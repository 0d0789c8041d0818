package core

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	idlePingDelay = time.Second
	// After streamPingTimeout the streams move to another member, and after pingTimeout the connection is closed.
	streamPingTimeout = 400 * time.Millisecond
	pingTimeout       = 3 * time.Second
	// standbyPingDelay keeps a standby connection open, and reveals its silent failure.
	standbyPingDelay = 10 * time.Second
	// restartDelay is the least time before a connection to a node that has stopped.
	restartDelay  = time.Second
	unusedTimeout = time.Minute
	// minLateDelay exceeds the usual pause of a healthy node, and its backlog after a failover, which pings would lengthen.
	minLateDelay = 40 * time.Millisecond
	// The usual latency of results lengthens that delay. One above maxUsualLatency is a stall, and is ignored.
	maxUsualLatency  = 150 * time.Millisecond
	peakDecayPercent = 98

	// A connection counts as transferring for transferMemory after its progress.
	transferMemory = time.Second
	// segmentTime is that of one segment on the slowest link on which a transfer is not taken for silence.
	segmentTime = 250 * time.Millisecond
	// A result after backlogDelay shows a backlog, behind which the connection's other calls wait too.
	backlogDelay = 250 * time.Millisecond
	// A connection that has delivered only abandoned responses beyond both limits is replaced.
	maxAbandonedBytes = 256 << 10
	maxAbandonedTime  = time.Second
)

type responseHandler interface {
	handleResponse(response *wire.Response)
}

type handlerFunc func(response *wire.Response)

func (f handlerFunc) handleResponse(response *wire.Response) {
	f(response)
}

// node is one address, and the client's current connection to it. When the connection fails, the handlers
// of its requests are dropped without a call. Channels learn of that in onNodeChanged.
type node struct {
	pool    *Pool
	address string
	isReady bool
	// The node has sent node_stopping on the current connection.
	isStopping bool
	// That of the latest handshake.
	featureLevel uint32
	// Why the last connection has ended. nil while it works, and before the first has ended.
	failure *Failure
	// renewalNode is nil, or a second connection to the address that carries only renewals. Its owner is this node.
	// Any other node is its own owner.
	renewalNode, owner *node
	// The size of the response that a handler is given.
	responseBytes int

	connection       *connection
	handlers         map[uint64]responseHandler
	lastRequestID    uint64
	livenessTimer    *time.Timer
	connectStartTime time.Duration
	nextConnectTime  time.Duration
	failureCount     int
	attemptIndex     int
	pingTime         time.Duration
	roundTripTime    time.Duration
	peakLatency      time.Duration
	abandonedBytes   int
	abandonedSince   time.Duration
}

func newNode(pool *Pool, address string) *node {
	n := &node{attemptIndex: rand.N(1 << 16), pool: pool, address: address, handlers: map[uint64]responseHandler{}}
	n.owner = n
	return n
}

// connect starts to connect, unless the node has a connection or is in its backoff.
func (n *node) connect(now time.Duration) {
	if n.connection != nil || now < n.nextConnectTime || n.pool.isClosed || !n.pool.handshakes.allowsAttempt(now) {
		return
	}
	n.attemptIndex++
	c := &connection{node: n, attemptIndex: n.attemptIndex, failureCount: n.failureCount, hasOutput: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	n.connection, n.connectStartTime = c, now
	hello := &wire.Hello{
		ProtocolVersion: protocolVersion,
		ClusterId:       n.pool.clusterID,
		FeatureLevel:    featureLevel,
	}
	n.pool.startGoroutine(func() { c.run(hello) })
}

func (n *node) isConnecting() bool {
	return n.connection != nil && !n.isReady
}

func (n *node) openRenewalConnection(now time.Duration) {
	if n.owner != n {
		return
	}
	if n.renewalNode == nil {
		n.renewalNode = newNode(n.pool, n.address)
		n.renewalNode.owner = n
	}
	n.renewalNode.connect(now)
}

func (n *node) getRenewalNode() *node {
	if other := n.renewalNode; other != nil && other.isReady && !other.isStopping {
		return other
	}
	return n
}

// addHandler returns a new request id. handler gets its responses until forgetRequest.
func (n *node) addHandler(handler responseHandler) uint64 {
	n.lastRequestID++
	n.handlers[n.lastRequestID] = handler
	return n.lastRequestID
}

func (n *node) forgetRequest(id uint64) {
	delete(n.handlers, id)
}

func (n *node) sendRequest(request *wire.Request, handler responseHandler) uint64 {
	request.Id = n.addHandler(handler)
	n.sendMessage(request)
	return request.Id
}

// sendMessage needs a request whose strings are valid UTF-8.
func (n *node) sendMessage(request *wire.Request) {
	if n.isReady {
		c := n.connection
		offset := c.beginFrame()
		c.output, _ = proto.MarshalOptions{}.MarshalAppend(c.output, request)
		c.endFrame(offset)
	}
}

// getLateDelay returns the time after which a response counts as late.
func (n *node) getLateDelay() time.Duration {
	return max(minLateDelay, 3*n.roundTripTime, n.peakLatency*3/2)
}

func (n *node) getLastReceiveTime() time.Duration {
	return time.Duration(n.connection.lastReceiveTime.Load())
}

func (n *node) getProgressTime() time.Duration {
	if n.connection == nil {
		return 0
	}
	return time.Duration(n.connection.progressTime.Load())
}

func (n *node) isTransferring(now time.Duration) bool {
	return now-n.getProgressTime() < transferMemory
}

func (n *node) recordResult(sendTime, now time.Duration) {
	if latency := now - sendTime; latency < maxUsualLatency {
		n.peakLatency = max(latency, n.peakLatency*peakDecayPercent/100)
	} else if latency > backlogDelay {
		n.connection.progressTime.Store(int64(now))
	}
}

// getTransferTime returns the silence that a slow link explains.
func (n *node) getTransferTime(inFlightBytes int, now time.Duration) time.Duration {
	if n.isTransferring(now) {
		return segmentTime
	}
	return segmentTime * time.Duration(min(inFlightBytes, segmentBytes)) / segmentBytes
}

// closeUnusedTransfer ends the connection unless a channel has chosen it. Nothing else stops a transfer.
func (n *node) closeUnusedTransfer() {
	for _, channel := range n.pool.channels {
		if channel.member == n {
			return
		}
	}
	n.fail(newFailure(wire.FailureCode_UNAVAILABLE, "the connection carries an abandoned transfer"))
}

func (n *node) isSilent(now time.Duration) bool {
	return !n.isReady || now-n.getLastReceiveTime() > n.getLateDelay()
}

// getPingAge returns the time since a ping after which no byte has arrived, or 0. The node must be ready.
func (n *node) getPingAge(now time.Duration) time.Duration {
	if n.pingTime <= n.getLastReceiveTime() {
		return 0
	}
	return now - n.pingTime
}

func (n *node) isResponsive(now time.Duration) bool {
	return n.isReady && n.getPingAge(now) < n.getLateDelay()
}

func (n *node) pingIfSilent(now, silence time.Duration) {
	if !n.isReady || n.pingTime > n.getLastReceiveTime() || now-n.getLastReceiveTime() < silence {
		return
	}
	n.pingTime = now
	n.sendRequest(&wire.Request{Body: &wire.Request_Ping{Ping: &wire.Empty{}}}, handlerFunc(func(response *wire.Response) {
		n.forgetRequest(response.Id)
		// The limit keeps a pause of either process from hiding the node's next failure.
		n.roundTripTime += (min(getTime()-now, n.getLateDelay()) - n.roundTripTime) / 4
	}))
}

func (n *node) completeHandshake(reply *wire.HelloReply) {
	pool, c := n.pool, n.connection
	switch {
	case reply.Failure != nil:
		n.fail(newFailure(reply.Failure.Code, "%s", reply.Failure.Message))
	case reply.ProtocolVersion != protocolVersion:
		n.fail(newFailure(wire.FailureCode_HANDSHAKE_MISMATCH, "protocol_version=%d, expected %d", reply.ProtocolVersion, protocolVersion))
	case pool.clusterID != 0 && reply.ClusterId != 0 && reply.ClusterId != pool.clusterID:
		n.fail(newFailure(wire.FailureCode_HANDSHAKE_MISMATCH, "cluster_id=%016x, expected %016x", reply.ClusterId, pool.clusterID))
	default:
		pool.clusterID = max(pool.clusterID, reply.ClusterId)
		pool.handshakes.recordCompletion()
		n.isReady, n.failure, n.featureLevel = true, nil, reply.FeatureLevel
		n.livenessTimer = time.AfterFunc(idlePingDelay/2, func() { c.runIfCurrent(n.checkLiveness) })
		n.notifyChannels()
	}
}

// checkLiveness runs twice a second while the node is ready, and at each tick while it is stopping.
func (n *node) checkLiveness() {
	now, hasUsers := getTime(), false
	for _, channel := range n.pool.channels {
		if n.isStopping || n.getPingAge(now) > streamPingTimeout {
			channel.leaveNode(n, now)
		} else if channel.member == n {
			channel.maintainStandby(now)
			channel.spreadStreams(now)
			channel.leaveSickMembers(now)
		}
		hasUsers = hasUsers || channel.member == n
	}
	if n.isStopping {
		n.livenessTimer.Reset(tickInterval)
	} else {
		n.livenessTimer.Reset(idlePingDelay / 2)
	}
	switch {
	case n.getPingAge(now) > pingTimeout:
		n.fail(newFailure(wire.FailureCode_UNAVAILABLE, "no response within %v", pingTimeout))
	case len(n.handlers) > 0:
		n.pingIfSilent(now, idlePingDelay)
	case n.isStopping && !hasUsers:
		n.disconnect()
		n.nextConnectTime = now + restartDelay
	case now-n.getLastReceiveTime() > unusedTimeout:
		n.disconnect()
	}
}

func (n *node) dispatchResponses(responses []receivedResponse) {
	n.failureCount = 0
	for _, response := range responses {
		switch handler := n.handlers[response.Id]; {
		case !n.isReady:
			return
		case handler != nil:
			n.responseBytes, n.abandonedBytes = response.frameBytes, 0
			handler.handleResponse(response.Response)
		case response.Id != 0:
			n.recordAbandonedResponse(response.frameBytes)
		case response.GetUploadProgress() != nil:
			n.connection.progressTime.Store(int64(getTime()))
		case response.GetNodeStopping() != nil:
			n.isStopping = true
			n.livenessTimer.Reset(0)
		case n.owner == n:
			for _, channel := range n.pool.channels {
				channel.onNotice(n, response.Response)
			}
		}
	}
}

// recordAbandonedResponse may end the connection, because nothing else stops the responses to calls that have timed out.
func (n *node) recordAbandonedResponse(responseBytes int) {
	now := getTime()
	if n.abandonedBytes == 0 {
		n.abandonedSince = now
	}
	if n.abandonedBytes += responseBytes; n.abandonedBytes > maxAbandonedBytes && now-n.abandonedSince > maxAbandonedTime {
		n.fail(newFailure(wire.FailureCode_UNAVAILABLE, "the connection carries only abandoned responses"))
	}
}

func (n *node) disconnect() {
	if n.connection != nil {
		n.connection.cancel()
	}
	if n.livenessTimer != nil {
		n.livenessTimer.Stop()
	}
	n.connection, n.isReady, n.isStopping, n.abandonedBytes = nil, false, false, 0
	clear(n.handlers)
}

func (n *node) fail(failure *Failure) {
	n.disconnect()
	n.failure = newFailure(failure.Code, "node %s: %s", n.address, failure.Message)
	n.nextConnectTime = getTime() + computeBackoff(n.failureCount, 50*time.Millisecond, 2*time.Second)
	n.failureCount++
	n.pool.handshakes.recordFailure(n, getTime())
	n.notifyChannels()
}

func (n *node) notifyChannels() {
	for _, channel := range n.pool.channels {
		channel.onNodeChanged(n)
	}
}
