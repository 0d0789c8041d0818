// Command worker is a shard worker on the native client: worker WORKER_NAME [SHARD_SET].
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os/signal"
	"syscall"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

func main() {
	flag.Parse()
	name, shardSet := cmp.Or(flag.Arg(0), "go"), cmp.Or(flag.Arg(1), "routes")
	client := must(viewstamp.Connect(viewstamp.Config{})) // reads VIEWSTAMP_ENDPOINTS
	defer client.Close()                                  // hands the shards over
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	namespace := client.GetNamespace("default")
	serveShard := func(ctx context.Context, shard int, token viewstamp.FencingToken) error {
		log.Printf("acquired shard %d with token %d", shard, token.Token)
		for ctx.Err() == nil { // until the grant is lost
			// This write fails once the shard has moved, however long this process was paused.
			if _, err := namespace.WithFence(token).Put(ctx, "progress/"+token.Election, []byte(name)); err != nil {
				log.Print(err)
			}
			select {
			case <-ctx.Done():
			case <-time.After(time.Second):
			}
		}
		log.Printf("released shard %d: %v", shard, context.Cause(ctx))
		return nil
	}
	session := must(namespace.OpenSession(ctx, 10*time.Second))
	listener := &viewstamp.ShardListener{OnAcquired: serveShard}
	shards := must(session.JoinShardSet(ctx, shardSet, 6, name, listener, viewstamp.ShardOptions{InstanceID: name, KeyHashing: true}))
	select {
	case <-ctx.Done():
	case <-shards.Done(): // a successor has the instance id, or the session has ended
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
