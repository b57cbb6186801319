package web_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

// apiClient is an outside client of one door. It knows only the .proto.
type apiClient struct {
	pbconnect.DriftproofClient
	t    *testing.T
	ctx  context.Context
	http *http.Client
	url  string
}

type apiBearer struct {
	key  string
	next http.RoundTripper
}

func (b apiBearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.key)
	return b.next.RoundTrip(r)
}

// apiDial speaks gRPC over HTTP/2, or else JSON over HTTP/1.1.
func apiDial(t *testing.T, cluster *driftprooftest.Cluster, addr, key string, grpc bool) apiClient {
	transport := &http.Transport{TLSClientConfig: cluster.Config().TLS, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!grpc)
	transport.Protocols.SetHTTP2(grpc)
	transport.Protocols.SetUnencryptedHTTP2(grpc)
	t.Cleanup(transport.CloseIdleConnections)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := apiClient{t: t, ctx: ctx, http: &http.Client{Transport: apiBearer{key, transport}}, url: "http://" + addr}
	if transport.TLSClientConfig != nil {
		c.url = "https://" + addr
	}
	protocol := connect.WithProtoJSON()
	if grpc {
		protocol = connect.WithGRPC()
	}
	c.DriftproofClient = pbconnect.NewDriftproofClient(c.http, c.url, protocol)
	return c
}

// apiTry sends a request, unchanged, until the answer is other than "unavailable".
func apiTry[Q, R any](c apiClient, call func(context.Context, *Q) (*R, error), req *Q) (*R, error) {
	for {
		resp, err := call(c.ctx, req)
		if connect.CodeOf(err) != connect.CodeUnavailable || c.ctx.Err() != nil {
			return resp, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func apiMust[Q, R any](c apiClient, call func(context.Context, *Q) (*R, error), req *Q) *R {
	c.t.Helper()
	resp, err := apiTry(c, call, req)
	if err != nil {
		c.t.Fatalf("%T: %v", req, err)
	}
	return resp
}

// apiRefused checks that both the header and the details of the error carry the code. It returns the error's `first`.
func apiRefused[Q, R any](c apiClient, want pb.Code, call func(context.Context, *Q) (*R, error), req *Q) uint64 {
	c.t.Helper()
	_, err := apiTry(c, call, req)
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || "CODE_"+refusal.Meta().Get("Driftproof-Code") != want.String() || len(refusal.Details()) != 1 {
		c.t.Fatalf("%T: got %v, want %v", req, err, want)
	}
	detail, err := refusal.Details()[0].Value()
	if cause, ok := detail.(*pb.Error); ok && cause.GetCode() == want {
		return cause.GetFirst()
	}
	c.t.Fatalf("%T: the detail is %v, %v", req, detail, err)
	return 0
}

func (c apiClient) open() *pb.Session {
	c.t.Helper()
	return apiMust(c, c.OpenSession, &pb.OpenSessionRequest{LeaseMs: 600_000}).GetSession()
}

// apiGrant is a lease with its session.
type apiGrant struct {
	session *pb.Session
	*pb.Change
}

func (c apiClient) acquire(shard string) apiGrant {
	c.t.Helper()
	session := c.open()
	apiMust(c, c.Acquire, &pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{shard}})
	return apiGrant{session, c.change(session, 1, pb.Change_KIND_GRANTED)}
}

// change waits for a session's change of that version.
func (c apiClient) change(session *pb.Session, version uint64, want pb.Change_Kind) *pb.Change {
	c.t.Helper()
	for {
		changes := apiMust(c, c.Changes, &pb.ChangesRequest{Session: session, Have: version - 1, WaitMs: 30_000}).GetChanges()
		if len(changes) == 0 {
			continue
		}
		if changes[0].GetVersion() != version || changes[0].GetKind() != want {
			c.t.Fatalf("got %v, want %v as version %d", changes[0], want, version)
		}
		return changes[0]
	}
}

func (g apiGrant) batch(seq uint64, events ...string) *pb.AppendRequest {
	req := &pb.AppendRequest{Session: g.session, ShardId: new(g.GetShardId()), Token: g.GetToken(), Seq: seq}
	for _, e := range events {
		req.Events = append(req.Events, []byte(e))
	}
	return req
}

func (g apiGrant) ref() []*pb.LeaseRef {
	return []*pb.LeaseRef{{ShardId: g.GetShardId(), Token: g.GetToken()}}
}

func apiText(events []*pb.Event) string {
	var words []string
	for _, e := range events {
		words = append(words, string(e.GetData()))
	}
	return strings.Join(words, " ")
}

func apiEqual[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
