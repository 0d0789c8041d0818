// Measures pipelined puts and gets: rate ENDPOINT VALUE_BYTES SECONDS. Build it with viewstamp.go or etcd.go.
package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	callerCount = 256
	keyCount    = 1000
	warmUpTime  = time.Second
)

type store interface {
	put(ctx context.Context, key string, value []byte) error
	get(ctx context.Context, key string) ([]byte, error)
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureRate(name string, duration time.Duration, call func(ctx context.Context, index uint64)) {
	var callCount, isStopped int64
	var callers sync.WaitGroup
	for caller := 0; caller < callerCount; caller++ {
		callers.Add(1)
		go func(indexes *rand.Zipf) {
			defer callers.Done()
			for atomic.LoadInt64(&isStopped) == 0 {
				ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
				call(ctx, indexes.Uint64())
				cancel()
				atomic.AddInt64(&callCount, 1)
			}
		}(rand.NewZipf(rand.New(rand.NewSource(int64(caller))), 1.01, 1, keyCount-1))
	}
	time.Sleep(warmUpTime)
	startCount, startTime, startCPUTime := atomic.LoadInt64(&callCount), time.Now(), getCPUTime()
	time.Sleep(duration)
	count := float64(atomic.LoadInt64(&callCount) - startCount)
	fmt.Println(name, count/time.Since(startTime).Seconds(), float64((getCPUTime()-startCPUTime).Microseconds())/count)
	atomic.StoreInt64(&isStopped, 1)
	callers.Wait()
}

func main() {
	client := connect(os.Args[1])
	valueBytes, err := strconv.Atoi(os.Args[2])
	checkError(err)
	duration, err := time.ParseDuration(os.Args[3] + "s")
	checkError(err)
	keys, values := make([]string, keyCount), make([][]byte, keyCount)
	for index := range keys {
		keys[index], values[index] = fmt.Sprint("key/", index), make([]byte, valueBytes)
		_, err = cryptorand.Read(values[index])
		checkError(err)
		checkError(client.put(context.Background(), keys[index], values[index]))
	}
	measureRate("put", duration, func(ctx context.Context, index uint64) {
		checkError(client.put(ctx, keys[index], values[index]))
	})
	measureRate("get", duration, func(ctx context.Context, index uint64) {
		value, err := client.get(ctx, keys[index])
		checkError(err)
		if !bytes.Equal(value, values[index]) {
			log.Fatalf("key=%s has a wrong value", keys[index])
		}
	})
}
