// A worker that owns the shards of a set and does nothing: idle SHARD_SET.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

func main() {
	client, err := viewstamp.Connect(viewstamp.Config{})
	if err != nil {
		log.Fatal(err)
	}
	session, err := client.GetNamespace("default").OpenSession(context.Background(), 10*time.Second)
	if err != nil {
		log.Fatal(err)
	}
	shards, err := session.JoinShardSet(context.Background(), os.Args[1], 6, "idle", nil, viewstamp.ShardOptions{})
	if err != nil {
		log.Fatal(err)
	}
	<-shards.Done()
}
