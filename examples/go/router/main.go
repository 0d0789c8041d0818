// Command router answers GET /KEY with the worker that owns the key's shard: router LISTEN_ADDRESS [SHARD_SET].
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

const shardCount = 6 // the same in all processes

func main() {
	flag.Parse()
	client, err := viewstamp.Connect(viewstamp.Config{}) // reads VIEWSTAMP_ENDPOINTS
	if err != nil {
		log.Fatal(err)
	}
	routes, err := client.GetNamespace("default").ObserveShardSet(context.Background(), cmp.Or(flag.Arg(1), "routes"))
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("GET /{key...}", func(response http.ResponseWriter, request *http.Request) {
		table, err := routes.Current() // from memory
		if err != nil {
			log.Fatal(err) // the namespace was deleted or replaced
		}
		shard := viewstamp.GetShardIndex(request.PathValue("key"), shardCount)
		response.Header().Set("Content-Type", "text/plain; charset=utf-8")
		if owner, ok := table.GetOwner(shard); ok {
			fmt.Fprintf(response, "shard %d: worker %s with token %d\n", shard, owner.WorkerName, owner.Token)
		} else {
			http.Error(response, fmt.Sprintf("shard %d has no owner", shard), http.StatusServiceUnavailable)
		}
	})
	log.Fatal(http.ListenAndServe(cmp.Or(flag.Arg(0), "127.0.0.1:8080"), nil))
}
