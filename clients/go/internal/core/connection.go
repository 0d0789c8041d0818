package core

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	protocolVersion = 1
	featureLevel    = 5
	keyHashingLevel = 4

	handshakeTimeout = 10 * time.Second
	// firstRoundTimeout applies until each of a host's several addresses has had an attempt.
	firstRoundTimeout = 3 * time.Second
	// closeTimeout limits the write of a connection's last frames.
	closeTimeout = 100 * time.Millisecond

	headerBytes      = 4
	bufferBytes      = 64 << 10
	maxResponseBytes = 1 << 30
	// segmentBytes is the size of a TLS record, and so the least progress that either end can observe.
	segmentBytes = 16 << 10
)

// connection is one TCP connection, with a goroutine that reads and one that writes.
// Its methods run without the pool's mutex, except for beginFrame and endFrame.
type connection struct {
	node *node
	// Those of the node at the start of this connection.
	attemptIndex, failureCount int
	// Done when the node has dropped this connection.
	ctx    context.Context
	cancel context.CancelFunc
	// A result of getTime.
	lastReceiveTime atomic.Int64
	// When the connection has last been seen to carry a backlog or a large frame.
	progressTime atomic.Int64
	hasOutput    chan struct{}
	// The frames that the writing goroutine has not taken. Guarded by the pool's mutex.
	output []byte

	// Set before the writing goroutine starts. stream is socket, or TLS on it.
	socket net.Conn
	stream net.Conn
	reader *bufio.Reader
	// The length of the frame that is being read, or has been read last.
	frameBytes    int
	isInsideFrame bool
}

func (c *connection) run(hello *wire.Hello) {
	reply, failure := c.open(hello)
	pool := c.node.pool
	if failure == nil {
		pool.startGoroutine(c.writeFrames)
		if stream, ok := c.stream.(*tls.Conn); ok {
			certificates := stream.ConnectionState().PeerCertificates
			pool.startGoroutine(func() { c.recheckCertificates(certificates) })
		}
		c.runIfCurrent(func() { c.node.completeHandshake(reply) })
		failure = newFailure(wire.FailureCode_UNAVAILABLE, "the connection has failed: %v", c.readResponses())
	} else if c.socket != nil {
		c.socket.Close()
	}
	c.runIfCurrent(func() { c.node.fail(failure) })
}

// recheckCertificates closes the connection once the CA file or the revocation list rejects the node's certificates.
func (c *connection) recheckCertificates(certificates []*x509.Certificate) {
	ticker := time.NewTicker(trustCheckInterval)
	defer ticker.Stop()
	state, checkedVersion := c.node.pool.tls, 0
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		authorities, version := state.pollTrust()
		if version == checkedVersion {
			continue
		}
		checkedVersion = version
		if err := state.verifyNode(certificates, authorities); err != nil {
			// Calls are retried, because the node may have a new certificate by now.
			failure := newFailure(wire.FailureCode_UNAVAILABLE, "the node's certificate is no longer trusted: %v", err)
			c.runIfCurrent(func() { c.node.fail(failure) })
		}
	}
}

func (c *connection) runIfCurrent(action func()) {
	c.node.pool.mutex.Lock()
	defer c.node.pool.unlock()
	if c.node.connection == c {
		action()
	}
}

func (c *connection) open(hello *wire.Hello) (*wire.HelloReply, *Failure) {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	addresses, err := listAddresses(ctx, c.node.address, c.attemptIndex)
	if err != nil {
		return nil, newFailure(wire.FailureCode_UNAVAILABLE, "%v", err)
	}
	timeout := handshakeTimeout
	if len(addresses) > max(1, c.failureCount) {
		timeout = firstRoundTimeout
	}
	ctx, cancelAttempt := context.WithTimeout(ctx, timeout)
	defer cancelAttempt()
	socket, err := dialFirst(ctx, addresses)
	if err != nil {
		return nil, newFailure(wire.FailureCode_UNAVAILABLE, "%v", err)
	}
	c.socket, c.stream = socket, socket
	c.runIfCurrent(func() { c.node.pool.handshakes.recordAccept(c.node, getTime()) })
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	reply, err := c.exchangeHello(hello)

	var verificationError *tls.CertificateVerificationError
	var operationError *net.OpError
	switch {
	case err == nil:
		return reply, nil
	case ctx.Err() != nil:
		return nil, newFailure(wire.FailureCode_UNAVAILABLE, "no handshake within %v", timeout)
	case errors.As(err, &verificationError):
		return nil, newFailure(wire.FailureCode_UNAUTHENTICATED, "the node's certificate is rejected: %v", verificationError.Err)
	case errors.As(err, &operationError) && operationError.Op == "remote error":
		// Package tls reports a received alert in this way.
		return nil, newFailure(wire.FailureCode_UNAUTHENTICATED, "the node has rejected TLS or the client's certificate: %v", err)
	default:
		return nil, newFailure(wire.FailureCode_UNAVAILABLE, "the handshake has failed (%v); check that both ends use TLS, or neither", err)
	}
}

func (c *connection) exchangeHello(hello *wire.Hello) (*wire.HelloReply, error) {
	if state := c.node.pool.tls; state != nil {
		var config *tls.Config
		config, hello.AccessToken = state.reloadFiles()
		stream := tls.Client(c.socket, config)
		if err := stream.Handshake(); err != nil {
			return nil, err
		}
		c.stream = stream
	}
	c.reader = bufio.NewReaderSize(c, bufferBytes)
	body, err := proto.Marshal(hello)
	if err != nil {
		return nil, err
	}
	// If this write fails, the read fails too, and may return the node's alert about the client's certificate.
	_, _ = c.stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	reply := new(wire.HelloReply)
	return reply, c.readFrame(reply, bufferBytes)
}

// Read records the time of each read, so that a large response does not count as silence.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.stream.Read(buffer)
	now := int64(getTime())
	c.lastReceiveTime.Store(now)
	if c.isInsideFrame && c.frameBytes > segmentBytes {
		c.progressTime.Store(now)
	}
	return count, err
}

func (c *connection) readFrame(message proto.Message, maxBytes uint32) error {
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header)
	if length > maxBytes {
		return fmt.Errorf("a frame of %d bytes exceeds the limit of %d bytes", length, maxBytes)
	}
	var frame []byte
	c.frameBytes, c.isInsideFrame = int(length), true
	if c.frameBytes > max(segmentBytes, c.reader.Buffered()) {
		c.progressTime.Store(c.lastReceiveTime.Load())
	}
	if size := headerBytes + int(length); size > bufferBytes {
		frame = make([]byte, size)
		_, err = io.ReadFull(c.reader, frame)
	} else if frame, err = c.reader.Peek(size); err == nil {
		// frame stays valid until the next read.
		_, err = c.reader.Discard(size)
	}
	if c.isInsideFrame = false; err != nil {
		return err
	}
	return proto.Unmarshal(frame[headerBytes:], message)
}

func (c *connection) hasBufferedFrame() bool {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return len(buffered) >= headerBytes && uint32(len(buffered)-headerBytes) >= binary.BigEndian.Uint32(buffered)
}

type receivedResponse struct {
	*wire.Response
	frameBytes int
}

// readResponses takes the pool's mutex once for all responses that have arrived together.
func (c *connection) readResponses() error {
	var responses []receivedResponse
	for {
		response := new(wire.Response)
		if err := c.readFrame(response, maxResponseBytes); err != nil {
			return err
		}
		responses = append(responses, receivedResponse{response, c.frameBytes})
		if !c.hasBufferedFrame() {
			c.runIfCurrent(func() { c.node.dispatchResponses(responses) })
			clear(responses)
			responses = responses[:0]
		}
	}
}

// beginFrame reserves a header in output, and returns the argument for endFrame.
func (c *connection) beginFrame() int {
	c.output = append(c.output, make([]byte, headerBytes)...)
	return len(c.output)
}

func (c *connection) endFrame(bodyOffset int) {
	binary.BigEndian.PutUint32(c.output[bodyOffset-headerBytes:], uint32(len(c.output)-bodyOffset))
	if bodyOffset == headerBytes {
		select {
		case c.hasOutput <- struct{}{}:
		default:
		}
	}
}

func (c *connection) writeFrames() {
	// A close of the TLS stream could block on its alert.
	defer c.socket.Close()
	defer context.AfterFunc(c.ctx, func() { _ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout)) })()
	pool := c.node.pool
	var buffer []byte
	for isLast := false; !isLast; {
		select {
		case <-c.hasOutput:
		case <-c.ctx.Done():
			isLast = true
			_ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
		}
		pool.mutex.Lock()
		buffer, c.output = c.output, buffer[:0]
		pool.mutex.Unlock()
		if _, err := c.stream.Write(buffer); err != nil {
			return
		}
		if cap(buffer) > 4*bufferBytes {
			buffer = nil
		}
	}
}
