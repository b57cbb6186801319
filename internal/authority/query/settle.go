package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// settlePatience is how long the leases that are settled wait for the next of the others.
const settlePatience = time.Second

// olderToken is a lease whose end only the history of its stream can tell.
type olderToken struct {
	stream     stream
	token      wire.Token
	savedAt    wire.Seq // the stream's next number at its last save
	settlement *pb.Settlement
}

// Settle tells what became of some leases. A storage set that does not answer holds up only its own: they count
// as not yet ended, so the caller asks again. The call fails for such a set only if it has settled no lease.
// It fails with errEndUnknown, at which clients stop asking, only if that holds for all its leases.
func (a Call) Settle(req *pb.SettleRequest) (*pb.Response, error) {
	leases := req.GetLeases()
	if len(leases) > wire.MaxShardsPerCall {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "one request settles at most %d leases, and this one has %d", wire.MaxShardsPerCall, len(leases))
	}
	epochs := req.GetEpochs()
	if len(epochs) != 0 && len(epochs) != len(leases) {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "the request has %d leases and %d epochs: give an epoch for each lease, or none", len(leases), len(epochs))
	}
	settlements := make([]*pb.Settlement, len(leases))
	bySets := map[string][]olderToken{}
	anyEnded, anyKnown := false, false
	for i, l := range leases {
		id, token := wire.ShardID(l.GetShardId()), wire.Token(l.GetToken())
		settlements[i] = &pb.Settlement{}
		_, err := a.server.View(func(m *state.Machine) error {
			if m.Deleted(id, token) || len(epochs) > 0 && m.LostGrant(epochs[i], id, token) {
				settlements[i], anyEnded, anyKnown = &pb.Settlement{Ended: true}, true, true
				return nil
			} else if int(id) >= m.Shards() {
				return pb.Errorf(pb.Code_CODE_NOT_FOUND, "no shard has the id %d", id)
			}
			id = m.GrantedAs(id, token)
			if ended, end, older := m.Settle(id, token); older {
				s := streamOf(m, id)
				bySets[s.sets()] = append(bySets[s.sets()], olderToken{s, token, m.LastSavedAt(id), settlements[i]})
			} else {
				settlements[i], anyEnded = &pb.Settlement{Ended: ended, End: uint64(end), Saves: m.Saves(id, token)}, anyEnded || ended
				anyKnown = true
			}
			return m.Authorize(a.key, pb.Role_ROLE_READ, string(m.AppendName(nil, id)))
		})
		if err != nil {
			return nil, err
		}
	}
	if err := a.settleOlder(bySets, anyEnded); err != nil && (!anyKnown || !errors.Is(err, errEndUnknown)) {
		return nil, err
	}
	return &pb.Response{Body: &pb.Response_Settle{Settle: &pb.SettleResponse{Settlements: settlements}}}, nil
}

// sets names the sets that may hold the stream's history.
func (s stream) sets() string {
	var ids []byte
	for _, src := range s.sources {
		ids = append(ids, byte(src.Set))
	}
	return string(ids)
}

// settleOlder asks about each group's tokens in turn, and about all groups at once.
func (a Call) settleOlder(groups map[string][]olderToken, anyEnded bool) (failure error) {
	if len(groups) == 0 {
		return nil
	}
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithCancel(a.ctx)
	defer cancel()
	var (
		mu       sync.Mutex
		giveUp   clock.Timer
		settling sync.WaitGroup
	)
	// Only a request with leases of several kinds is cut short. It has then settled some, so a slow set's turn comes.
	mixed := anyEnded || len(groups) > 1
	progress := func() {
		if anyEnded = true; giveUp != nil {
			giveUp.Reset(settlePatience)
		} else if mixed {
			giveUp = a.cfg.Clock.AfterFunc(settlePatience, cancel)
		}
	}
	if anyEnded {
		progress()
	}
	for _, group := range groups {
		settling.Go(func() {
			for _, o := range group {
				err := a.settleOne(o)
				mu.Lock()
				unknown := errors.Is(err, errEndUnknown)
				if err == nil {
					progress()
				} else if !unknown || failure == nil {
					failure = err
				}
				mu.Unlock()
				if err != nil && !unknown {
					return
				}
			}
		})
	}
	if settling.Wait(); giveUp != nil {
		giveUp.Stop()
	}
	if anyEnded {
		return nil
	}
	return failure
}

func (a Call) settleOne(o olderToken) error {
	a.nodes.AwaitOwn(a.ctx, o.stream.sources[0])
	return a.admittedTo(o.stream.sources).InTurn(0, func(ctx context.Context) error {
		stored, err := a.endOf(ctx, o)
		if err == nil {
			o.settlement.Ended, o.settlement.End, o.settlement.Saves = true, uint64(stored.End), stored.Saves
		}
		return err
	})
}
