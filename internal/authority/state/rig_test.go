package state

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const tickEvery = 50 * time.Millisecond

// rig feeds a machine as a leader would.
type rig struct {
	tb    testing.TB
	m     *Machine
	index uint64
	out   Outcome
	// twin, if set, was loaded from a snapshot of m, and must do all that m does.
	twin *Machine
	// applied, if set, is called after each entry.
	applied func()
	// version, if set, is that of the entries.
	version uint8
}

func newRig(tb testing.TB) *rig { return &rig{tb: tb, m: New(nil)} }

func (r *rig) apply(entry []byte) {
	if r.index++; r.version != 0 {
		entry = append([]byte{r.version}, entry[1:]...)
	}
	if err := r.m.Apply(r.index, entry, &r.out); err != nil {
		r.tb.Fatal(err)
	}
	if r.twin != nil {
		other := Outcome{Quiet: r.index%3 == 0}
		if err := r.twin.Apply(r.index, entry, &other); err != nil {
			r.tb.Fatal(err)
		}
		same := slices.Equal(r.out.Statuses, other.Statuses) && slices.Equal(r.out.Ended, other.Ended) && r.out.Owners == other.Owners &&
			r.m.HasWork() == r.twin.HasWork() && r.m.Stats() == r.twin.Stats() && limitedCounts(r.m) == limitedCounts(r.twin)
		if !other.Quiet {
			same = same && slices.Equal(r.out.Notices, other.Notices) &&
				proto.Equal(&pb.Responses{Responses: r.out.Responses}, &pb.Responses{Responses: other.Responses})
		}
		if !same {
			r.tb.Fatalf("entry %d: the loaded machine differs:\n%+v\n%+v", r.index, r.out, other)
		}
	}
	if r.applied != nil {
		r.applied()
	}
}

// limitedCounts returns what apply compares with a limit. A snapshot must change none of it.
func limitedCounts(m *Machine) (counts struct {
	nameBytes, streams                                                      uint64
	shards, waiters, keys, living, rules, pools, extents, spare, subjects   int
	sessions, freeIDs, places, changes, refusedOfSessions, refused, surplus int
	keptWindows, keptVerdicts                                               int
}) {
	c := &counts
	c.nameBytes, c.shards, c.waiters, c.keys, c.living, c.rules = m.names.bytes, m.LivingShards(), m.waiters, len(m.keys), m.living, len(m.rules)
	c.pools, c.extents, c.spare, c.subjects, c.sessions, c.freeIDs = len(m.pools), len(m.extents), len(m.spare), len(m.stamps.latest), len(m.sessions), m.freeIDs.Len()
	for _, k := range m.keys {
		c.streams += m.streamsOf[k.GetId()]
	}
	for _, s := range m.sessions {
		if s != nil {
			c.places, c.changes, c.refusedOfSessions = c.places+s.places, c.changes+len(s.log.changes), c.refusedOfSessions+s.log.refused
			c.refused, c.surplus = c.refused+m.refused[s.key], c.surplus+m.surplus[s.key]
		}
	}
	for _, l := range m.ledgers {
		c.keptWindows, c.keptVerdicts = c.keptWindows+len(l.KeptWindows), c.keptVerdicts+len(l.kept)
	}
	return counts
}

func (r *rig) do(requests ...*pb.Request) []*pb.Response {
	r.apply(wire.CommandsEntry(wire.KindCommands, 0, requests...))
	return r.out.Responses
}

// must applies one command that has to succeed.
func (r *rig) must(body proto.Message) *pb.Response {
	r.tb.Helper()
	response := r.do(request(body))[0]
	if e := response.GetError(); e != nil {
		r.tb.Fatalf("%v: %v", body, e)
	}
	return response
}

var dealEntry = wire.BeginEntry(nil, wire.KindDeal, 0)

// deal does all the pending work, and returns the number of entries that it took.
func (r *rig) deal() (entries int) {
	for ; r.m.HasWork(); entries++ {
		if entries > 1_000_000 {
			r.tb.Fatal("the work never ends")
		}
		r.apply(dealEntry)
	}
	return entries
}

func bundleEntry(appends ...wire.Append) []byte {
	var b wire.BundleBuilder
	for i := range appends {
		b.Add(&appends[i], nil) // the machine reads only heads
	}
	return b.Finish(nil, 0)
}

// request puts a body in the first field of a Request that has its type.
func request(body proto.Message) *pb.Request {
	r := &pb.Request{}
	fields := r.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if f := fields.Get(i); f.Message() == body.ProtoReflect().Descriptor() {
			r.ProtoReflect().Set(f, protoreflect.ValueOfMessage(body.ProtoReflect()))
			return r
		}
	}
	panic("not the body of a request")
}

func snapshotOf(m *Machine) []byte {
	var all, chunk []byte
	for snap, done := m.BeginSnapshot(), false; !done; {
		chunk, done = snap.Next(chunk)
		all = append(all, chunk...)
	}
	return all
}

// reload checks that a snapshot survives a round trip, and returns the loaded machine.
func reload(tb testing.TB, snapshot []byte) *Machine {
	tb.Helper()
	m, err := Load(bytes.NewReader(snapshot))
	if err != nil {
		tb.Fatal(err)
	}
	if !bytes.Equal(snapshotOf(m), snapshot) {
		tb.Fatal("the loaded machine writes another snapshot")
	}
	return m
}

// checkBlocks checks the two invariants of a pool's blocks.
func checkBlocks(tb testing.TB, m *Machine) {
	tb.Helper()
	for _, p := range m.pools {
		for block := range uint32(p.blocksOf(int(p.size))) {
			var holder sessionID
			var anyVacant, anyHeld bool
			for index, end := p.span(block); index < end; index++ {
				sh := m.shard(p.id(index))
				if sh.phase == vacant {
					anyVacant = true
					continue
				}
				if holder != 0 && holder != sh.holder {
					tb.Fatalf("block %d of %s has two holders", block, p.name)
				}
				holder, anyHeld = sh.holder, anyHeld || (sh.phase == held && !m.sessions[sh.holder].ended)
			}
			if anyVacant && anyHeld {
				tb.Fatalf("block %d of %s has a shard that nobody will be dealt", block, p.name)
			}
		}
	}
}
