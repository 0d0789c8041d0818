package viewstamp

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"
)

func TestRangesHaveTheProtocolsEncoding(t *testing.T) {
	checkEqual(t, "all keys", Prefix(""), KeyRange{"\x00", "\x00"})
	checkEqual(t, "a prefix", Prefix("a\xff\xff"), KeyRange{"a\xff\xff", "b"})
	checkEqual(t, "the last prefix", Prefix("\xff"), KeyRange{"\xff", "\x00"})
	checkEqual(t, "a prefix that ends in UTF-8", Prefix("ÿ"), KeyRange{"ÿ", "\xc3\xc0"})
	checkEqual(t, "an empty range", Between("a", ""), KeyRange{"\x01", "\x01"})
}

func TestAsyncWriteCopiesItsValue(t *testing.T) {
	namespace, key, value := connectToCluster(t), createName(), []byte("original")
	future := namespace.PutAsync(background, key, value)
	copy(value, "modified")
	revision := must(future.Wait())
	must(namespace.Put(background, key, nil))
	checkEqual(t, "the value", string(must(namespace.AtRevision(revision).Get(background, key)).Value), "original")
}

func TestCancelledWritesHaveTheReportedOutcome(t *testing.T) {
	namespace, prefix := connectToCluster(t), createName()
	must(namespace.Put(background, createName(), nil))
	errs := make([]error, 2000)
	var writers sync.WaitGroup
	for writer := range 20 {
		writers.Add(1)
		go func() {
			defer writers.Done()
			random := rand.New(rand.NewPCG(1, uint64(writer)))
			for index := writer; index < len(errs); index += 20 {
				ctx, cancel := context.WithTimeout(background, time.Microsecond<<random.IntN(24))
				_, errs[index] = namespace.Put(ctx, prefix+strconv.Itoa(index), nil)
				cancel()
			}
		}()
	}
	writers.Wait()
	// No abandoned write executes after this one.
	must(namespace.Put(background, createName(), nil))
	versions, unknownCount := map[string]int64{}, 0
	for _, entry := range must(namespace.List(background, Prefix(prefix))).Entries {
		versions[entry.Key] = entry.Version
	}
	for index, err := range errs {
		version := versions[prefix+strconv.Itoa(index)]
		if version > 1 || (err == nil && version == 0) || (errors.Is(err, ErrNotApplied) && version == 1) {
			t.Errorf("write %d has version=%d after error %v", index, version, err)
		}
		if errors.Is(err, ErrOutcomeUnknown) {
			checkError(t, err, "may have been applied", context.DeadlineExceeded)
			unknownCount++
		}
	}
	if unknownCount == 0 {
		t.Error("no write was abandoned in flight")
	}
}

func TestSuspendedWatchResumesWithoutLoss(t *testing.T) {
	namespace, prefix := connectToCluster(t), createName()
	watch := must(namespace.Watch(background, Prefix(prefix), 0))
	const eventCount = 60
	for index := range eventCount {
		must(namespace.Put(background, fmt.Sprint(prefix, index), make([]byte, 100_000)))
	}
	waitUntil(t, "the suspension", func() bool {
		watch.stream.mutex.Lock()
		defer watch.stream.mutex.Unlock()
		return watch.isSuspended
	})
	must(namespace.Delete(background, Prefix(prefix)))
	ctx, cancel := context.WithTimeout(background, testTimeout)
	defer cancel()
	for index := range eventCount {
		checkEqual(t, "the key", must(watch.Next(ctx)).Entry.Key, fmt.Sprint(prefix, index))
	}
	for range eventCount {
		checkEqual(t, "Deleted", must(watch.Next(ctx)).Deleted, true)
	}

	// The end of a context fails one call, and a close all later ones.
	time.AfterFunc(10*time.Millisecond, cancel)
	checkError(t, getError(watch.Next(ctx)), "canceled", context.Canceled)
	must(namespace.Put(background, prefix, nil))
	checkEqual(t, "the key", must(watch.Next(background)).Entry.Key, prefix)
	time.AfterFunc(10*time.Millisecond, watch.Close)
	checkError(t, getError(watch.Next(background)), "closed", ErrUnavailable)
}
