// Command worker is a shard worker on the native client: worker WORKER_NAME [SHARD_SET].
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os/signal"
	"syscall"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

func main() {
	flag.Parse()
	client, err := viewstamp.Connect(viewstamp.Config{}) // reads VIEWSTAMP_ENDPOINTS
	if err != nil {
		log.Fatal(err)
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM) // hands the shards over
	worker := viewstamp.Worker{ShardSet: cmp.Or(flag.Arg(1), "routes"), ShardCount: 6, Name: flag.Arg(0), Serve: serveShard, Prepare: prepareShard}
	worker.Options = viewstamp.ShardOptions{InstanceID: worker.Name, KeyHashing: true}
	if err := client.GetNamespace("default").RunWorker(ctx, worker); err != nil {
		log.Fatal(err)
	}
}

func prepareShard(_ context.Context, shard int) error {
	log.Printf("prepared shard %d", shard) // load its state here, before the handoff
	return nil
}

func serveShard(shard *viewstamp.OwnedShard) error {
	log.Printf("acquired shard %d with token %d", shard.Index, shard.Token.Token)
	for ; shard.IsOwner(); shard.WaitUntilLost(time.Second) {
		// This write fails once the shard has moved, however long this process was paused.
		value := fmt.Appendf(nil, "%s %d", flag.Arg(0), shard.Token.Token)
		if _, err := shard.Namespace.Put(context.Background(), "progress/"+shard.Token.Election, value); err != nil {
			return err
		}
		_ = shard.ReportLoad(1) // for example, requests per second
	}
	log.Printf("released shard %d: %v", shard.Index, shard.LossReason())
	return nil
}
