package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// sweepingServer leads, and notes the streams whose trims its state machine takes.
type sweepingServer struct {
	Server
	view *RaftView

	mu      sync.RWMutex
	machine *state.Machine
	index   uint64
	trimmed []uint32
	// overtaking is applied just before the next trims.
	overtaking *pb.Request
}

func (s *sweepingServer) Raft() *RaftView { return s.view }
func (s *sweepingServer) RUnlock()        { s.mu.RUnlock() }

func (s *sweepingServer) RLock() (*state.Machine, uint64) {
	s.mu.RLock()
	return s.machine, s.index
}

func (s *sweepingServer) ViewAs(_ *RaftView, f func(*state.Machine) error) (uint64, error) {
	m, index := s.RLock()
	defer s.RUnlock()
	return index, f(m)
}

func (s *sweepingServer) Submit(_ context.Context, _ *RaftView, req *pb.Request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if req.GetTrimMany() != nil && s.overtaking != nil {
		_, s.overtaking = s.apply(s.overtaking), nil
	}
	err := s.apply(req)
	if err == nil {
		s.trimmed = append(s.trimmed, req.GetTrimMany().GetShardIds()...)
	}
	return err
}

func (s *sweepingServer) apply(req *pb.Request) error {
	var out state.Outcome
	for _, command := range []*pb.Request{{Body: &pb.Request_TakeStamp{TakeStamp: new(pb.StampRequest)}}, req} {
		s.index, out = s.index+1, state.Outcome{}
		if err := s.machine.Apply(s.index, wire.CommandsEntry(wire.KindCommands, 0, command), &out); err != nil {
			return err
		}
		req.Stamp = out.Responses[0].GetStamp().GetStamp()
	}
	if failure := out.Responses[0].GetError(); failure != nil {
		return failure
	}
	return nil
}

// slowSweeper is a node that takes 5 s to find that a stream is past its limit.
type slowSweeper struct {
	storage.Host
	storage.History
}

func (n slowSweeper) Set(wire.SetID) storage.History { return n }

func (slowSweeper) Expire(ctx context.Context, _ storage.At, rules storage.Retention) (err error) {
	for id := wire.ShardID(0); int(id) < rules.Streams && err == nil; id++ {
		if err = clock.Sleep(ctx, clock.System{}, 5*time.Second); err == nil {
			err = rules.Trim(id, 1)
		}
	}
	return err
}

func TestASweepOutlastsChangesOfOtherStreamsRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		server := &sweepingServer{view: &RaftView{View: consensus.View{Leading: true}, Ctx: ctx}, machine: state.New(nil)}
		do := func(req *pb.Request) {
			if err := server.Submit(ctx, nil, req); err != nil {
				t.Fatal(err)
			}
		}
		rule := func(name string, bytes uint64) *pb.Request {
			return &pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{Name: name, IsPrefix: true, MaxBytes: bytes}}}
		}
		server.machine.BeginAt(version.Newest)
		do(&pb.Request{Body: &pb.Request_SetSteps{SetSteps: sets.Decide(server.machine.Sets(), membersWith(1), nil)}})
		do(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: 4}}})
		do(rule("p", 10))
		do(rule("p/2", 5))
		server.overtaking = rule("p/0", 1000)

		c := New(ctx, Config{ID: 1, Own: slowSweeper{}, Clock: clock.System{}}, server)
		defer c.Wait()
		defer stop()
		for second := range 25 {
			c.updateSweeps()
			time.Sleep(time.Second)
			if do(rule(fmt.Sprint("other", second), 1)); second == 17 { // the sweep has passed both
				do(rule("p/1", 1000))
				do(rule("p/2", 0))
			}
		}
		if synctest.Wait(); !slices.Equal(server.trimmed, []uint32{3}) {
			t.Errorf("the streams %v were trimmed, and only the rule of 3 has stayed", server.trimmed)
		}
	})
}
