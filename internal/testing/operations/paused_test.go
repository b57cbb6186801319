package operations

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestReadsAndTheFeedGoOnWhileEachStorageNodeIsPaused(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	shard := spreadShards(t, c.client(), 2)[1]
	c.addSet(c.Storage)
	c.healthy()
	busy, client := c.load(4, shard), c.clientAt(c.Servers[0])
	feed := &feedReader{cluster: c, next: map[string]driftproof.Seq{}}
	for _, n := range c.Storage {
		check(t, n.Signal(syscall.SIGSTOP))
		var longest, total time.Duration
		for range 12 {
			busy.advance(4)
			tail, began := driftproof.Seq(busy.confirmed[0].Load()), time.Now()
			for e, err := range client.Read(deadline(t), shard, driftproof.ReadOptions{From: tail}) {
				if check(t, err); e.Seq != tail || string(e.Data) != string(payload(shard, tail)) {
					t.Fatalf("a read gave event %d in the place of %d", e.Seq, tail)
				}
				break
			}
			feed.reaches(c.Servers[0], map[string]driftproof.Seq{shard: tail})
			longest, total = max(longest, time.Since(began)), total+time.Since(began)
		}
		t.Logf("with %s paused, a read and the feed took at most %v, and %v in all", n.Name, longest, total)
		check(t, n.Signal(syscall.SIGCONT))
		c.healthy()
	}
}

// postJSON makes one call of the HTTP API, and gives up as soon as a new Python client would.
func postJSON(t *testing.T, door *local.Node, method string, req, resp proto.Message) error {
	body, err := protojson.Marshal(req)
	check(t, err)
	client := http.Client{Timeout: 2 * time.Second}
	reply, err := client.Post("http://"+door.Door+"/driftproof.v1.Driftproof/"+method, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if body, err = io.ReadAll(reply.Body); err != nil || reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s gave %s, %q and %v", method, reply.Status, body, err) //nolint:errorlint // it may be nil
	}
	return protojson.Unmarshal(body, resp)
}

// The restarted server lacks the events, so it asks the others, of which one is silent.
func TestRepeatsAreComparedWhileAServerIsPausedJustAfterAnotherRestarted(t *testing.T) {
	c := startSets(t, local.Config{})
	var opened, acquired pb.SessionUpdate
	eventually(t, func() error {
		return postJSON(t, c.Servers[0], "OpenSession", &pb.OpenSessionRequest{LeaseMs: 600_000}, &opened)
	})
	eventually(t, func() error {
		return postJSON(t, c.Servers[0], "Acquire", &pb.AcquireRequest{Session: opened.GetSession(), Counter: 1, Shards: []string{"dock"}}, &acquired)
	})
	grant, seq := acquired.GetChanges()[0], driftproof.Seq(0)
	for i, restarted := range c.Servers {
		paused := c.Servers[(i+1)%len(c.Servers)]
		req := &pb.AppendManyRequest{Session: opened.GetSession()}
		for range 1000 {
			seq++
			req.Batches = append(req.Batches, &pb.Batch{ShardId: new(grant.GetShardId()), Token: grant.GetToken(), Seq: uint64(seq),
				Events: [][]byte{payload("dock", seq)}, Cursor: fmt.Append(nil, seq)})
		}
		storeAt := func(door *local.Node) {
			eventually(t, func() error {
				var resp pb.AppendManyResponse
				err := postJSON(t, door, "AppendMany", req, &resp)
				for _, f := range resp.GetFailures() {
					switch f.GetError().GetCode() {
					case pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_OUT_OF_ORDER:
						err = f.GetError()
					default:
						t.Fatalf("a true batch was refused: %v", f)
					}
				}
				return err
			})
		}
		restarted.Kill()
		storeAt(paused)
		check(t, restarted.Start(deadline(t)))
		check(t, paused.Signal(syscall.SIGSTOP))
		began := time.Now()
		storeAt(restarted)
		t.Logf("with %s paused, the repeats took %v", paused.Name, time.Since(began))
		check(t, paused.Signal(syscall.SIGCONT))
		c.healthy()
	}
	if info := readAll(t, c.client(), "dock"); string(info.Cursor) != fmt.Sprint(seq) {
		t.Errorf("the stream ends with %+v, and %d events were sent", info, seq)
	}
}
