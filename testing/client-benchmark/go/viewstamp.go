package main

import (
	"context"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

type viewstampStore struct{ namespace *viewstamp.Namespace }

func connect(endpoint string) store {
	client, err := viewstamp.Connect(viewstamp.Config{Endpoints: []string{endpoint}})
	checkError(err)
	return viewstampStore{client.GetNamespace("default")}
}

func (s viewstampStore) put(ctx context.Context, key string, value []byte) error {
	_, err := s.namespace.Put(ctx, key, value)
	return err
}

func (s viewstampStore) get(ctx context.Context, key string) ([]byte, error) {
	entry, err := s.namespace.Get(ctx, key)
	if entry == nil {
		return nil, err
	}
	return entry.Value, nil
}
