package core

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// fakeNode answers resolve, ping, register_client and watch on one connection.
type fakeNode struct {
	listener    net.Listener
	connections chan net.Conn
	watches     chan *wire.WatchRequest
	// Closed when the client has closed the connection.
	disconnected chan struct{}
}

// startGroup returns a channel whose only endpoint is the primary.
func startGroup(t *testing.T, level uint32) (channel *Channel, primary, backup *fakeNode) {
	route := &wire.Route{Namespace: "default", GroupId: 1, Primary: "primary"}
	var nodes []*fakeNode
	for _, name := range []string{"primary", "backup"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		nodes = append(nodes, &fakeNode{listener, make(chan net.Conn, 1), make(chan *wire.WatchRequest, 100), make(chan struct{})})
		route.Members = append(route.Members, &wire.RouteMember{Node: name, Address: listener.Addr().String()})
	}
	for _, n := range nodes {
		go n.serveConnection(route, level)
	}
	pool := NewPool([]string{route.Members[0].Address}, nil)
	t.Cleanup(pool.Close)
	return pool.GetChannel("default"), nodes[0], nodes[1]
}

func writeFrame(socket net.Conn, message proto.Message) {
	body, _ := proto.Marshal(message)
	_, _ = socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
}

func (n *fakeNode) serveConnection(route *wire.Route, level uint32) {
	socket, err := n.listener.Accept()
	if err != nil {
		return
	}
	defer close(n.disconnected)
	defer socket.Close()
	frames := &connection{reader: bufio.NewReaderSize(socket, bufferBytes)}
	_ = frames.readFrame(new(wire.Hello), bufferBytes)
	writeFrame(socket, &wire.HelloReply{ProtocolVersion: protocolVersion, FeatureLevel: level})
	n.connections <- socket
	for request := new(wire.Request); frames.readFrame(request, bufferBytes) == nil; request = new(wire.Request) {
		response := &wire.Response{Id: request.Id}
		switch body := request.Body.(type) {
		case *wire.Request_CancelStream:
			continue
		case *wire.Request_Resolve:
			response.Body = &wire.Response_Route{Route: route}
		case *wire.Request_Write:
			response.Body = &wire.Response_Write{Write: &wire.CommandResult{Body: &wire.CommandResult_ClientId{ClientId: 1}}}
		case *wire.Request_Watch:
			n.watches <- body.Watch
		}
		writeFrame(socket, response)
	}
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatal("received nothing within 1 min")
		panic("unreachable")
	}
}

type advancingWatch struct {
	request *wire.WatchRequest
}

func (w advancingWatch) HandleResponse(*wire.Response, bool) bool {
	w.request.StartRevision = 42
	return true
}

func (advancingWatch) HandleFailure(*Failure) {}

func TestStreamMovesFromAStoppingNodeToTheStandby(t *testing.T) {
	channel, primary, backup := startGroup(t, featureLevel)
	watch := advancingWatch{&wire.WatchRequest{}}
	receiveValue(t, channel.StartStream(context.Background(), &wire.Request{Body: &wire.Request_Watch{Watch: watch.request}}, CallOptions{}, watch).Done)
	receiveValue(t, backup.connections)

	writeFrame(receiveValue(t, primary.connections), &wire.Response{Body: &wire.Response_NodeStopping{NodeStopping: &wire.Empty{}}})
	// After a stall of this process, the first attempt may have gone to the backup too.
	for request := receiveValue(t, backup.watches); request.StartRevision != 42 && len(primary.watches) > 0; {
		request = receiveValue(t, backup.watches)
	}
	receiveValue(t, primary.disconnected)
}

func TestKeyHashingIsNotSentToANodeThatWouldIgnoreIt(t *testing.T) {
	channel, _, _ := startGroup(t, keyHashingLevel-1)
	for hashesKeys, expectedCode := range map[bool]wire.FailureCode{true: wire.FailureCode_UNSUPPORTED, false: 0} {
		command := &wire.Command{Body: &wire.Command_JoinShardSet{JoinShardSet: &wire.JoinShardSetRequest{HashesKeys: hashesKeys}}}
		_, failure := channel.StartWrite(context.Background(), command, CallOptions{Timeout: time.Minute}).Wait()
		if code := cmp.Or(failure, &Failure{}).Code; code != expectedCode {
			t.Errorf("hashes_keys=%v gives code %v, expected %v", hashesKeys, code, expectedCode)
		}
	}
}
