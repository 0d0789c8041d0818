package main

import (
	"context"
	"unsafe"

	"go.etcd.io/etcd/clientv3"
)

type etcdStore struct{ client *clientv3.Client }

func connect(endpoint string) store {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}})
	checkError(err)
	return etcdStore{client}
}

func (s etcdStore) put(ctx context.Context, key string, value []byte) error {
	// A conversion would charge this client for a copy of the value.
	_, err := s.client.Put(ctx, key, unsafe.String(&value[0], len(value)))
	return err
}

func (s etcdStore) get(ctx context.Context, key string) ([]byte, error) {
	response, err := s.client.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}
