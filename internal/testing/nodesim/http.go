package nodesim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// request makes an HTTP request of a node, on a connection of its own.
func (o operator) send(ctx context.Context, n *node, method, path string, body []byte) (*http.Response, error) {
	scheme := "http://"
	if n.c.clientTLS != nil {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(ctx, method, scheme+n.addr(doorPort)+path, bytes.NewReader(body))
	o.w.must(err, "making a request")
	if req.Header.Set(web.ClusterHeader, n.c.id); n.c.key != "" {
		req.Header.Set("Authorization", "Bearer "+n.c.key)
	}
	req.Header.Set("Content-Type", "application/json")
	return (&http.Transport{DialContext: o.p.DialContext, TLSClientConfig: n.c.clientTLS.Clone(), DisableKeepAlives: true}).RoundTrip(req)
}

// request returns the whole answer.
func (o operator) request(ctx context.Context, n *node, method, path string, body []byte) (*http.Response, []byte, error) {
	resp, err := o.send(ctx, n, method, path, body)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	var answer bytes.Buffer
	for {
		if _, err := io.CopyN(&answer, resp.Body, int64(max(8<<10, answer.Len()/4))); errors.Is(err, io.EOF) {
			return resp, answer.Bytes(), nil
		} else if err != nil {
			return nil, nil, err
		} else if o.readGap > 0 {
			o.p.rest(ctx, o.upTo(o.readGap))
		}
	}
}

func (o operator) anyDoor() (n *node) {
	o.w.locked(func() { n = pick(o.dice, o.w.cluster.nodesThat((*node).isDoor)...) })
	return n
}

// scrape asks for the pages that a monitoring system would.
func (o operator) scrape() {
	ctx, cancel := clock.WithTimeout(context.Background(), o.p, time.Second)
	defer cancel()
	var n *node
	o.w.locked(func() { n = pick(o.dice, o.w.cluster.nodes...) })
	_, _, _ = o.request(ctx, n, http.MethodGet, pick(o.dice, "/metrics", "/readyz", "/"), nil)
	o.call("Activity", &pb.ActivityRequest{}, new(pb.ActivityResponse))
}

// call sends a call of the HTTP API to one door after another until it is answered. It returns the
// Driftproof-Code, which is empty for success and must otherwise be one of those allowed.
func (o operator) call(method string, req, reply proto.Message, allowed ...string) string {
	body, err := protojson.Marshal(req)
	o.w.must(err, "coding a request")
	for ; ; o.p.rest(context.Background(), 100*time.Millisecond) {
		ctx, cancel := clock.WithTimeout(context.Background(), o.p, pick(o.dice, 10*time.Millisecond, time.Second, time.Second, 5*time.Second))
		resp, text, err := o.request(ctx, o.anyDoor(), http.MethodPost, "/driftproof.v1.Driftproof/"+method, body)
		if cancel(); err != nil {
			continue
		}
		switch code := resp.Header.Get("Driftproof-Code"); {
		case resp.StatusCode == http.StatusOK:
			o.w.must(protojson.Unmarshal(text, reply), "parsing a reply")
			return ""
		case slices.Contains(allowed, code):
			return code
		case code != "" && code != "UNAVAILABLE" && code != "WRONG_CLUSTER":
			o.w.must(errors.New(string(text)), method+" over HTTP was answered with "+code)
		}
	}
}

// appendOverHTTP takes a shard and appends to it as docs/reference/http-api.md says. It also repeats its
// appends, with the same bytes and with others.
func (o operator) appendOverHTTP() {
	l, shard, began := o.w.ledger, pick(o.dice, namedShards...), o.w.ledger.now()
	var opened, acquired pb.SessionUpdate
	o.call("OpenSession", &pb.OpenSessionRequest{Secret: o.Uint64() | 1, LeaseMs: 3000}, &opened)
	defer o.call("CloseSession", &pb.CloseSessionRequest{Session: opened.GetSession()}, new(pb.Done), "SESSION_ENDED")
	o.call("Acquire", &pb.AcquireRequest{Session: opened.GetSession(), Counter: 1, Shards: []string{shard}}, &acquired, "SESSION_ENDED")
	if len(acquired.GetChanges()) == 0 || acquired.GetChanges()[0].GetKind() != pb.Change_KIND_GRANTED {
		return
	}
	grant := acquired.GetChanges()[0]
	t, next := token(grant.GetToken()), seq(grant.GetNext())
	l.noteGrant(shard, t, next, grant.GetCursor(), began)
	var stored []*pb.AppendRequest
	for range 1 + o.IntN(4) {
		b := l.offer(o.dice, shard, t, next)
		req := &pb.AppendRequest{Session: opened.GetSession(), ShardId: &grant.ShardId, Token: uint64(t), Seq: uint64(next), Events: b.events, Cursor: b.cursor()}
		if code := o.call("Append", req, new(pb.AppendResponse), "FENCED", "SESSION_ENDED", "TRIMMED"); code != "" && code != "TRIMMED" {
			l.answered(b, o.settle(grant, b))
			return
		}
		l.answered(b, nil)
		stored, next = append(stored, req), b.end()
		o.p.rest(o.w.stormy, o.upTo(10*time.Millisecond, time.Second))
		o.repeat(pick(o.dice, stored...))
	}
}

func (o operator) settle(grant *pb.Change, b *batch) error {
	for ; ; o.p.rest(context.Background(), 100*time.Millisecond) {
		var reply pb.SettleResponse
		o.call("Settle", &pb.SettleRequest{Leases: []*pb.LeaseRef{{ShardId: grant.GetShardId(), Token: grant.GetToken()}}}, &reply)
		if s := reply.GetSettlements()[0]; s.GetEnded() && b.end() <= seq(s.GetEnd()) {
			return nil
		} else if s.GetEnded() {
			return driftproof.ErrNotStored
		}
	}
}

func (o operator) repeat(stored *pb.AppendRequest) {
	again, allowed := proto.CloneOf(stored), []string{"FENCED", "SESSION_ENDED", "TRIMMED"}
	switch o.IntN(3) {
	case 0:
		o.call("Append", again, new(pb.AppendResponse), allowed...)
		return
	case 1:
		again.Cursor = []byte("another")
	default:
		again.Events[o.IntN(len(again.Events))][0]++
	}
	if o.call("Append", again, new(pb.AppendResponse), append(allowed, "CONFLICT")...) == "" {
		o.w.failf("other bytes or another cursor were confirmed at number %d under token %d", again.GetSeq(), again.GetToken())
	}
}
