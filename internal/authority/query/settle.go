package query

import (
	"context"
	"errors"
	"slices"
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
	otherSets  []Source // those besides the stream's own that may have its record
	denied     error    // why the key may not learn what the shard that now has the id has stored
	twice      bool     // another session may have had the token too
	settlement *pb.Settlement
	// Without beforeDeletion, otherSets matter only if the stream had no event yet.
	beforeDeletion bool
}

// Settle tells what became of some leases. A storage set that does not answer holds up only its own: they count
// as not yet ended, so the caller asks again. The call fails for such a set only if it has settled no lease.
// Likewise it fails for an end that is unknown, or that is hidden from the key only by the id's present name, only if
// it can tell of no other lease. Clients stop asking at those errors.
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
	var hidden error
	for i, l := range leases {
		id, token := wire.ShardID(l.GetShardId()), wire.Token(l.GetToken())
		settlements[i] = &pb.Settlement{}
		_, err := a.server.View(func(m *state.Machine) error {
			if m.Gone(id, token) || len(epochs) > 0 && m.LostGrant(epochs[i], id, token) {
				settlements[i], anyEnded, anyKnown = &pb.Settlement{Ended: true}, true, true
				return nil
			} else if err := m.CheckGrant(id, token); err != nil {
				return err
			}
			denied := m.Authorize(a.key, pb.Role_ROLE_READ, string(m.AppendName(nil, id)))
			if denied != nil && (pb.CodeOf(denied) != pb.Code_CODE_DENIED || !m.MayBeOfEarlierShard(token)) {
				return denied
			}
			twice := m.MayBeGrantedTwice(token)
			switch ended, end, older := m.Settle(id, token); {
			case older:
				o := olderToken{stream: streamOf(m, id), token: token, savedAt: m.LastSavedAt(id), denied: denied, twice: twice, settlement: settlements[i]}
				if o.beforeDeletion = m.PrecedesADeletion(token); m.MayHaveLeftAPool(id) && (o.savedAt != 0 || o.beforeDeletion) {
					own := m.Holders(id)
					o.otherSets = slices.DeleteFunc(AllSources(m), func(s Source) bool { return slices.Contains(own, s.Set) })
				}
				bySets[o.stream.sets()] = append(bySets[o.stream.sets()], o)
			case denied != nil && (!ended || end != 0):
				hidden = denied
			case twice && end != 0:
				hidden = errEndUnknown
			default:
				settlements[i], anyEnded = &pb.Settlement{Ended: ended, End: uint64(end), Saves: m.Saves(id, token)}, anyEnded || ended
				anyKnown = true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := a.settleOlder(bySets, anyEnded); err != nil && (!anyKnown || !concernsOneLease(err)) {
		return nil, err
	} else if hidden != nil && !anyKnown && !slices.ContainsFunc(settlements, (*pb.Settlement).GetEnded) {
		return nil, hidden
	}
	return &pb.Response{Body: &pb.Response_Settle{Settle: &pb.SettleResponse{Settlements: settlements}}}, nil
}

// concernsOneLease reports whether an error is the final answer about a lease, and says nothing about the others.
func concernsOneLease(err error) bool {
	return errors.Is(err, errEndUnknown) || pb.CodeOf(err) == pb.Code_CODE_DENIED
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
				final := concernsOneLease(err)
				if err == nil {
					progress()
				} else if !final || failure == nil {
					failure = err
				}
				mu.Unlock()
				if err != nil && !final {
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
		if o.denied != nil && (stored.End != 0 || errors.Is(err, errEndUnknown)) {
			return o.denied
		} else if o.twice && stored.End != 0 {
			return errEndUnknown
		} else if err == nil {
			o.settlement.Ended, o.settlement.End, o.settlement.Saves = true, uint64(stored.End), stored.Saves
		}
		return err
	})
}
