package core

import (
	"context"
	"testing"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func TestDuplicateAcknowledgementAfterASuspensionIsIgnored(t *testing.T) {
	channel, _, _ := startGroup(t, featureLevel)
	if _, failure := channel.StartWrite(context.Background(), &wire.Command{}, CallOptions{Timeout: time.Minute}).Wait(); failure != nil {
		t.Fatal(failure)
	}
	// The group is not the channel's, so the renewer sends nothing.
	renewer := channel.NewRenewer(&Group{}, time.Minute)
	defer renewer.Close()
	callbackCount := 0
	renewer.StartRenewal(&wire.RenewSessionsRequest{}, 0, func(*wire.RenewSessionsResponse) { callbackCount++ })
	attempt := &renewalAttempt{renewal: renewer.current, node: &node{}}
	acknowledgeAttempt := func() {
		channel.pool.mutex.Lock()
		defer channel.pool.unlock()
		renewer.onResponse(attempt, &wire.Response{})
	}

	acknowledgeAttempt()
	renewer.StartRenewal(&wire.RenewSessionsRequest{}, time.Minute, func(*wire.RenewSessionsResponse) {})
	acknowledgeAttempt()

	if callbackCount != 1 {
		t.Errorf("callbackCount=%d, expected 1", callbackCount)
	}
}
