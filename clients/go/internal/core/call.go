package core

import (
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// maxBodyBytes leaves room for the ids and numbers of a request, whose size differs between attempts.
const maxBodyBytes = 1536<<10 - 128

// The numbers of the fields of Request and Write that differ between attempts, or contain such fields.
const (
	requestIDField      = 1
	requestGroupIDField = 2
	requestWriteField   = 3
	requestTimeoutField = 40

	writeClientIDField      = 1
	writeNumberField        = 2
	writeLowestPendingField = 3
	writeCommandField       = 4
)

// Group is one group of a namespace. Sessions, grants and stream positions are valid in one group only.
type Group struct {
	// Context is cancelled when the group is deleted or replaced, with a *Failure as its cause.
	Context context.Context
	ID      uint64
	cancel  context.CancelCauseFunc
}

// CallOptions limit a call.
type CallOptions struct {
	// Timeout applies if the call's context has no deadline. 0 is no limit.
	Timeout time.Duration
	// Group, if it is not nil, is the only group that may get the call.
	Group *Group
}

// StreamHandler gets the responses of a stream. It runs under the pool's mutex, so it must not block or call this package.
type StreamHandler interface {
	// HandleResponse may change the stream's request, which later attempts send. isFirst marks the first response
	// of each attempt. If it returns false, the stream is suspended until ResumeStream.
	HandleResponse(response *wire.Response, isFirst bool) bool
	// HandleFailure reports the end of the stream.
	HandleFailure(failure *Failure)
}

// Call is one operation across all its attempts, of which at most one is awaited at a time.
type Call struct {
	// Done is closed at the result, or at a stream's first response. Response or Failure, and Group, are then final.
	Done     chan struct{}
	Response *wire.Response
	Failure  *Failure
	// Group has sent Response. Before that, it is the one of CallOptions.
	Group *Group

	channel *Channel
	queue   *callQueue
	// The encoded Command of a numbered write, or else the encoded Request.
	body      []byte
	startTime time.Duration
	deadline  time.Duration
	isDone    bool
	// Removes the call from its context.
	stopCancellation func() bool
	// Runs after Done is closed.
	onDone func()

	// The links of queue, while isQueued is set.
	previous, next *Call
	isQueued       bool
	// The node, request id and start of the awaited attempt.
	node      *node
	attemptID uint64
	sendTime  time.Duration

	// The request number of a write; 0 before its first attempt.
	number uint64
	// An earlier attempt of this write may have executed.
	isUnresolved bool
	// The write is a join with hashes_keys, which a node below keyHashingLevel would ignore.
	hashesKeys bool

	// Only a stream has these.
	streamRequest *wire.Request
	streamHandler StreamHandler
	isSuspended   bool
}

// newCall runs without the pool's mutex. It copies message, so the caller may reuse its buffers.
func newCall(ctx context.Context, channel *Channel, queue *callQueue, message proto.Message, options CallOptions) *Call {
	call := &Call{Done: make(chan struct{}), Group: options.Group, channel: channel, queue: queue, startTime: getTime(), deadline: never}
	var err error
	if call.body, err = proto.Marshal(message); err != nil {
		call.Failure = newFailure(wire.FailureCode_INVALID_ARGUMENT, "cannot encode the request: %v", err)
	} else if len(call.body) > maxBodyBytes {
		call.Failure = newFailure(wire.FailureCode_LIMIT_EXCEEDED,
			"a request of %d bytes exceeds the limit of %d bytes", len(call.body), maxBodyBytes)
	} else if err = ctx.Err(); err != nil {
		call.Failure = &Failure{Code: wire.FailureCode_UNAVAILABLE, Message: "the call was not sent: " + err.Error(), Cause: err}
	}
	// The limit on a timeout prevents an overflow.
	if deadline, ok := ctx.Deadline(); ok {
		call.deadline = getTime() + min(time.Until(deadline), never/2)
	} else if options.Timeout != 0 {
		call.deadline = getTime() + min(options.Timeout, never/2)
	}
	return call
}

// NewFailedCall returns a call that has failed without an attempt.
func NewFailedCall(code wire.FailureCode, format string, arguments ...any) *Call {
	call := &Call{Done: make(chan struct{})}
	call.fail(newFailure(code, format, arguments...))
	return call
}

// Wait returns the call's result. It runs without the pool's mutex.
func (c *Call) Wait() (*wire.Response, *Failure) {
	<-c.Done
	return c.Response, c.Failure
}

func (c *Call) handleResponse(response *wire.Response) {
	c.channel.onResponse(c, response)
}

func (c *Call) isWrite() bool {
	return c.queue == &c.channel.writes.callQueue
}

func (c *Call) complete(response *wire.Response, failure *Failure) {
	if c.isDone {
		return
	}
	c.Response, c.Failure, c.isDone = response, failure, true
	if c.stopCancellation != nil {
		c.stopCancellation()
	}
	close(c.Done)
	if c.onDone != nil {
		c.onDone()
	}
}

// fail reports failure, or an unknown outcome if an attempt is unresolved.
func (c *Call) fail(failure *Failure) {
	if c.isUnresolved {
		failure = &Failure{
			Code:    wire.FailureCode_OUTCOME_UNKNOWN,
			Message: "the write may have been applied: " + failure.Message,
			Cause:   failure.Cause,
		}
	}
	if c.streamHandler != nil {
		c.streamHandler.HandleFailure(failure)
	}
	c.complete(nil, failure)
}

// sendAttempt encodes only the fields that differ between attempts, and appends the stored body to them.
func (c *Call) sendAttempt(member *node, groupID uint64, now time.Duration) {
	c.node, c.attemptID, c.sendTime = member, member.addHandler(c), now
	connection := member.connection
	offset := connection.beginFrame()
	output := appendVarintField(connection.output, requestIDField, c.attemptID)
	output = appendVarintField(output, requestGroupIDField, groupID)
	if c.deadline != never {
		output = appendVarintField(output, requestTimeoutField, uint64(max(1, min((c.deadline-now).Milliseconds(), math.MaxInt32))))
	}
	if c.isWrite() {
		writes := &c.channel.writes
		header := appendVarintField(make([]byte, 0, 48), writeClientIDField, writes.clientID)
		header = appendVarintField(header, writeNumberField, c.number)
		header = appendVarintField(header, writeLowestPendingField, writes.getLowestPendingNumber())
		header = appendLength(header, writeCommandField, len(c.body))
		output = append(appendLength(output, requestWriteField, len(header)+len(c.body)), header...)
	}
	if c.isDone {
		// An established stream has changed its request since its first encoding, but not its strings.
		output, _ = proto.MarshalOptions{}.MarshalAppend(output, c.streamRequest)
	} else {
		output = append(output, c.body...)
	}
	connection.output = output
	connection.endFrame(offset)
}

func appendVarintField(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}

func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
}
