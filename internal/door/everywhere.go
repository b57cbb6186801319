package door

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A server answers stale reads by itself, so it honours a key, and gives a trimmed event, until it has applied the command
// that ends them. A door therefore holds back the answer to such a command. See journal/bugs/stale-read-serves-trimmed-events-and-revoked-keys.md.
const (
	revokeWait  = 2 * time.Second
	revokeRetry = 20 * time.Millisecond
	trimWait    = time.Second
	// No reader can learn of a trim without asking, so a trim waits until those with pushed pages have had to ask.
	// See journal/bugs/pushed-page-comes-just-after-its-trim.md.
	pushedPagesWait = wire.PushUnchecked * 5 / 4
)

// onceServersKnow returns a reply that waits for the servers, if the request is a revoke of a key or a trim.
func (d *Door) onceServersKnow(key *pb.Key, req *pb.Request, reply upstream.Reply) upstream.Reply {
	if req.GetRevokeKey() == nil && req.GetTrim() == nil {
		return reply
	}
	return func(response []byte) {
		if wire.CodeOf(response) != pb.Code_CODE_UNSPECIFIED {
			reply(response)
			return
		}
		response = bytes.Clone(response)
		go func() {
			if trim := req.GetTrim(); trim != nil {
				d.spreadTrim(key, trim.GetShard())
			} else if id := req.GetRevokeKey().GetId(); id != 0 {
				if unaware := d.spreadRevoke(id); len(unaware) > 0 {
					response = wire.Failure(pb.Code_CODE_UNAVAILABLE, "key %d is revoked, but the servers %v have not confirmed that, and may still answer "+
						"its stale reads: bring them back, or stop and remove them, and then revoke the key again", id, unaware)
				}
			}
			reply(response)
		}()
	}
}

// spreadRevoke returns the servers that have not said in time that they will always refuse a key.
func (d *Door) spreadRevoke(id uint64) (unaware []uint64) {
	ask := &pb.Request{KeyId: id, RefuseDurably: true, Body: &pb.Request_MemberStatus{MemberStatus: &pb.StatusRequest{DoorsOnly: true}}}
	return d.eachServer(revokeWait, func(ctx context.Context, server uint64) bool {
		for {
			if _, err := d.askServer(ctx, server, ask); pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED {
				return true
			} else if clock.Sleep(ctx, clock.Steady(d.cfg.Clock), revokeRetry) != nil {
				return false
			}
		}
	})
}

// spreadTrim has the servers that are well catch up. Writers trim as they go, so a trim does not wait for any other.
// It waits for readers unless all servers say that they have pushed no page of the stream lately.
func (d *Door) spreadTrim(key *pb.Key, shard string) {
	ask := &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: shard}}}
	d.sign(ask, key)
	known := d.upstream.View()
	if pushing := d.eachServer(trimWait, func(ctx context.Context, server uint64) bool {
		if !known.Reaches(server) || !known.Serves(server) {
			return false
		}
		resp, _ := d.askServer(ctx, server, ask) // one that fails says nothing
		return resp.GetNonePushed()
	}); len(pushing) > 0 {
		_ = clock.Sleep(d.ctx, clock.Steady(d.cfg.Clock), pushedPagesWait) // at a stop, the reply goes nowhere
	}
}

// eachServer runs f for all members at once, and returns those for which it gave false.
func (d *Door) eachServer(limit time.Duration, f func(ctx context.Context, server uint64) bool) (failed []uint64) {
	ctx, cancel := clock.WithTimeout(d.ctx, clock.Steady(d.cfg.Clock), limit)
	defer cancel()
	members := d.upstream.View().Members
	failed = make([]uint64, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if !f(ctx, m.GetId()) {
				failed[i] = m.GetId()
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(failed, func(id uint64) bool { return id == 0 })
}

func (d *Door) askServer(ctx context.Context, server uint64, req *pb.Request) (*pb.Response, error) {
	return d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.AddFor(server, req, reply) })
}
