package viewstamp

import (
	"bytes"
	"context"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Leader describes the current grant of an election.
type Leader struct {
	Token     int64
	SessionID int64
	Value     []byte
}

// GetLeader returns the leader of election, or nil if it has none.
func (n *Namespace) GetLeader(ctx context.Context, election string) (*Leader, error) {
	request := &wire.Request{Body: &wire.Request_GetLeader{GetLeader: &wire.GetLeaderRequest{Election: election}}}
	return Future[*Leader]{n.channel.StartRead(ctx, request, n.createOptions()), decodeLeader}.Wait()
}

// ObserveLeader follows the leader of election, which is nil while it has none. It returns once the first has arrived.
func (n *Namespace) ObserveLeader(ctx context.Context, election string) (*Observation[*Leader], error) {
	o := &Observation[*Leader]{isUnread: true}
	var last *wire.LeaderInfo
	o.stream.applyResponse = func(response *wire.Response, _ bool) bool {
		// A reopened stream repeats the leader.
		if info := response.GetLeader(); info.GetToken() != last.GetToken() || !bytes.Equal(info.GetValue(), last.GetValue()) {
			o.current, o.isUnread, last = decodeLeader(response), true, info
		}
		return true
	}
	request := &wire.ObserveLeaderRequest{Election: election}
	if err := o.stream.open(ctx, n, &wire.Request{Body: &wire.Request_ObserveLeader{ObserveLeader: request}}); err != nil {
		return nil, err
	}
	return o, nil
}

func decodeLeader(response *wire.Response) *Leader {
	info := response.GetLeader()
	if info.GetToken() == 0 {
		return nil
	}
	return &Leader{info.Token, info.SessionId, bytes.Clone(info.Value)}
}
