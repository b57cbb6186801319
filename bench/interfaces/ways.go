package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"time"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

// way is one interface to the cluster.
type way interface {
	fmt.Stringer
	open(ctx context.Context, shard string) (stream, error)
}

type stream interface {
	// append returns once n events are confirmed.
	append(ctx context.Context, next func() []byte, n int) error
	// read reads the last n events, each of that size.
	read(ctx context.Context, n, size int) error
}

// newEvents returns a source of random text, which has no line feeds and hardly compresses.
func newEvents(size int) func() []byte {
	random := make([]byte, 24<<20)
	_, _ = rand.Read(random) // it never fails
	text := base64.StdEncoding.AppendEncode(nil, random)
	return func() []byte { return text[mathrand.N(len(text)-size):][:size] }
}

func checkRead(got, want int) error {
	if got != want {
		return fmt.Errorf("read %d bytes, not %d", got, want)
	}
	return nil
}

type goClient struct{ client *driftproof.Client }

type goStream struct {
	goClient
	lease *driftproof.Lease
}

func (goClient) String() string { return "Go" }

func (w goClient) open(ctx context.Context, shard string) (stream, error) {
	lease, err := w.client.Acquire(ctx, shard)
	return goStream{w, lease}, err
}

func (s goStream) append(ctx context.Context, next func() []byte, n int) error {
	for range n - 1 {
		if err := s.lease.Send(ctx, nil, next()); err != nil {
			return err
		}
	}
	_, err := s.lease.Append(nil, next())
	return err
}

func (s goStream) read(ctx context.Context, n, size int) error {
	got := 0
	for e, err := range s.client.Read(ctx, s.lease.Shard(), driftproof.ReadOptions{Last: n}) {
		if err != nil {
			return err
		}
		got += len(e.Data)
	}
	return checkRead(got, n*size)
}

type webClient struct {
	api  pbconnect.DriftproofClient
	name string
}

type webStream struct {
	webClient
	session *pb.Session
	grant   *pb.Change
}

// dialWeb speaks gRPC on one HTTP/2 connection, or else JSON on an HTTP/1.1 connection for each call in flight.
func dialWeb(addr string, grpc bool) webClient {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: lanes}
	transport.Protocols.SetUnencryptedHTTP2(grpc)
	transport.Protocols.SetHTTP1(!grpc)
	protocol, name := connect.WithProtoJSON(), "HTTP/JSON"
	if grpc {
		protocol, name = connect.WithGRPC(), "gRPC"
	}
	return webClient{pbconnect.NewDriftproofClient(&http.Client{Transport: transport}, "http://"+addr, protocol), name}
}

func (w webClient) String() string { return w.name }

func (w webClient) open(ctx context.Context, shard string) (stream, error) {
	update, err := w.api.OpenSession(ctx, &pb.OpenSessionRequest{LeaseMs: uint32(time.Hour.Milliseconds())})
	if err != nil {
		return nil, err
	}
	update, err = w.api.Acquire(ctx, &pb.AcquireRequest{Session: update.GetSession(), Counter: 1, Shards: []string{shard}})
	if err != nil {
		return nil, err
	}
	return webStream{w, update.GetSession(), update.GetChanges()[0]}, nil
}

func (s webStream) append(ctx context.Context, next func() []byte, n int) error {
	for range n {
		stored, err := s.api.Append(ctx, &pb.AppendRequest{Session: s.session, ShardId: &s.grant.ShardId,
			Token: s.grant.GetToken(), Seq: s.grant.GetNext(), Events: [][]byte{next()}})
		if err != nil {
			return err
		}
		s.grant.Next = stored.GetNext()
	}
	return nil
}

func (s webStream) read(ctx context.Context, n, size int) error {
	got := 0
	for req := (&pb.ReadRequest{Shard: s.grant.GetShard(), Last: uint64(n)}); ; {
		page, err := s.api.Read(ctx, req)
		if err != nil {
			return err
		}
		for _, e := range page.GetEvents() {
			got += len(e.GetData())
		}
		if req.Last, req.From = 0, page.GetNext(); page.GetNext() == page.GetEnd() {
			return checkRead(got, n*size)
		}
	}
}

type commandLine struct{ program, addr string }

type commandStream struct {
	commandLine
	shard string
}

func (commandLine) String() string { return "CLI" }

func (w commandLine) open(_ context.Context, shard string) (stream, error) {
	return commandStream{w, shard}, nil
}

func (s commandStream) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.program, append(args, s.shard, "--addr", s.addr, "--no-discovery")...)
	cmd.Stderr = os.Stderr
	return cmd
}

func (s commandStream) append(ctx context.Context, next func() []byte, n int) error {
	lines := make(net.Buffers, 0, 2*n)
	for range n {
		lines = append(lines, next(), []byte("\n"))
	}
	cmd := s.command(ctx, "append")
	cmd.Stdin = struct{ io.Reader }{&lines} // hidden WriteTo, which would write each line by itself
	return cmd.Run()
}

func (s commandStream) read(ctx context.Context, n, size int) error {
	cmd := s.command(ctx, "read", "--last", fmt.Sprint(n))
	var got counter
	cmd.Stdout = &got
	if err := cmd.Run(); err != nil {
		return err
	}
	return checkRead(int(got), n*(size+1))
}

type counter int

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
