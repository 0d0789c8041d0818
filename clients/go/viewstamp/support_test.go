package viewstamp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

const (
	testTimeout = time.Minute
	testTTL     = 30 * time.Second
)

var background = context.Background()

// TestMain fails if a goroutine of the client outlives the tests, all of which close their clients.
func TestMain(m *testing.M) {
	exitCode := m.Run()
	for deadline := time.Now().Add(testTimeout); exitCode == 0; time.Sleep(10 * time.Millisecond) {
		buffer := make([]byte, 1<<20)
		// The first stack is that of this goroutine.
		_, stacks, _ := strings.Cut(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
		if !strings.Contains(stacks, "viewstamp.io/") {
			break
		}
		if time.Now().After(deadline) {
			fmt.Println("goroutines have leaked:\n" + stacks)
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[T any](_ T, err error) error {
	return err
}

func getEndpoints(t *testing.T) string {
	endpoints := os.Getenv("VIEWSTAMP_TEST_ENDPOINTS")
	if endpoints == "" {
		t.Skip("VIEWSTAMP_TEST_ENDPOINTS is not set")
	}
	return endpoints
}

func connectTo(t *testing.T, config Config) *Namespace {
	config.Logger = slog.New(slog.NewTextHandler(io.Discard, nil))
	client := must(Connect(config))
	t.Cleanup(func() { checkNoError(t, client.Close()) })
	return client.GetNamespace("default")
}

func connectToCluster(t *testing.T) *Namespace {
	return connectTo(t, Config{Endpoints: []string{getEndpoints(t)}, Timeout: testTimeout})
}

func openSession(namespace *Namespace) *Session {
	return must(namespace.OpenSession(background, testTTL))
}

func createName() string {
	return fmt.Sprintf("go-%x", rand.Uint64())
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", testTimeout, description)
		}
	}
}

func waitForShardCount(t *testing.T, membership *ShardMembership, shardCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprint(shardCount, " owned shards"), func() bool { return len(membership.GetOwnedShards()) == shardCount })
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received nothing within %v", testTimeout)
		panic("unreachable")
	}
}

func checkEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

// checkError also checks that err is an *Error of exactly one of the two kinds.
func checkError(t *testing.T, err error, expectedText string, sentinels ...error) {
	t.Helper()
	var typed *Error
	if !errors.As(err, &typed) || !strings.Contains(typed.Message, expectedText) {
		t.Fatalf("error %#v, expected an *Error with %q", err, expectedText)
	}
	checkEqual(t, "the match of ErrNotApplied", errors.Is(err, ErrNotApplied), !errors.Is(err, ErrOutcomeUnknown))
	for _, sentinel := range sentinels {
		if !errors.Is(err, sentinel) {
			t.Errorf("error %q with code %s does not match %q", err, typed.Code, sentinel)
		}
	}
}
