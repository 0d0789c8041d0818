// Go's runtime without a client.
package main

import "time"

func main() {
	time.Sleep(time.Hour)
}
