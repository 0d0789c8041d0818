package core

import (
	"context"
	"net"
	"testing"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func TestEachAddressGetsAnAttemptAlthoughTheFirstAccepts(t *testing.T) {
	addresses, port := []string{"127.0.0.1", "127.0.0.2"}, "0"
	sockets := make(chan net.Conn, len(addresses))
	for _, address := range addresses {
		listener, err := net.Listen("tcp", net.JoinHostPort(address, port))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		go func() {
			if socket, err := listener.Accept(); err == nil {
				sockets <- socket
			}
		}()
	}
	original := lookUpHost
	t.Cleanup(func() { lookUpHost = original })
	lookUpHost = func(context.Context, string) ([]string, error) { return []string{addresses[0], addresses[1]}, nil }
	pool := NewPool([]string{"node.test:" + port}, nil)
	t.Cleanup(pool.Close)
	pool.GetChannel("default").StartRead(context.Background(), &wire.Request{Body: &wire.Request_Ping{}}, CallOptions{})
	for range addresses {
		receiveValue(t, sockets).Close()
	}
}
