package core

import (
	"context"
	"net"
	"slices"
)

var lookUpHost = net.DefaultResolver.LookupHost

// listAddresses starts with another address of the host for each attemptIndex, because the first may be a paused node's.
func listAddresses(ctx context.Context, address string, attemptIndex int) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := lookUpHost(ctx, host)
	if err != nil {
		return nil, err
	}
	slices.Sort(addresses)
	for index := range addresses {
		addresses[index] = net.JoinHostPort(addresses[index], port)
	}
	offset := attemptIndex % len(addresses)
	return slices.Concat(addresses[offset:], addresses[:offset]), nil
}

// dialFirst returns a connection to the first address that accepts one.
func dialFirst(ctx context.Context, addresses []string) (socket net.Conn, err error) {
	for _, address := range addresses {
		if socket, err = new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			break
		}
	}
	return socket, err
}
