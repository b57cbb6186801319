package state

import (
	"cmp"
	"path"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// An inbox is a pool that nobody may join, and whose shards nobody may acquire. They are its partitions. They make one block, so one set
// takes them all, and a publish is decided in one step, by the one appender that may touch the inbox. See journal/inboxes.md.

const (
	defaultProducers = 1 << 16
	// maxProducers is what all inboxes together may remember.
	maxProducers = 1 << 23
)

// inboxState is what a pool needs to be an inbox.
type inboxState struct {
	producers
	shape uint32
	reach string // the name that a producer's key must reach
	// created is the log index of its creation, or 0 if that was before version 7.
	created uint64
	// sum is how cursors name it.
	sum       uint64
	snapshots snapshotStreams
}

func (p *pool) makeInbox() {
	p.inbox = &inboxState{producers: newProducers(), shape: inbox.Shape(p.name, p.block), reach: p.name + "/", sum: inbox.SumOf(p.name),
		snapshots: snapshotStreams{ids: map[wire.ShardID]wire.Seq{}}}
}

func producersOf(spec *pb.PoolSpec) int {
	return int(cmp.Or(spec.GetInbox().GetProducers(), defaultProducers))
}

// checkInbox is the part of checkSpec about inboxes.
func (m *Machine) checkInbox(p *pool, spec *pb.PoolSpec) error {
	name, wanted := spec.GetName(), spec.GetInbox() != nil
	switch {
	case p != nil && p.inbox == nil && wanted:
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "%q is a pool or a consumer group, and cannot become an inbox: choose another name", name)
	case p != nil && p.inbox != nil && (!wanted || spec.GetShards() != p.size):
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "%q is an inbox with %d partitions, and that cannot change: choose another name", name, p.size)
	case !wanted:
		return nil
	case spec.GetShards() == 0 || spec.GetShards() > maxBlock:
		return invalid("an inbox has from 1 to %d partitions, which are its shards, and this one has %d", maxBlock, spec.GetShards())
	case spec.GetPartitions() != 0 || spec.GetGroup() != nil || spec.GetAdopt() || spec.GetStartPaused() || spec.GetMaxPerWorker() != 0 || spec.GetBlock() != 0:
		return invalid("an inbox has no workers, so it takes only a name, its shards and its producers")
	case p == nil && m.has(distinctSums) && m.inboxSummed(inbox.SumOf(name)) != nil:
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "cursors name an inbox by a checksum, and %q has that of another: choose another name", name)
	}
	if id, _, taken := m.names.findStem(name); p == nil && taken {
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "the shard %q has a name that the inbox %q would need: choose another name", m.name(id), name)
	}
	total := producersOf(spec)
	for _, other := range m.pools {
		if other != p && other.inbox != nil {
			total += other.inbox.limit
		}
	}
	switch {
	case total > maxProducers:
		return invalid("all inboxes together remember at most %d producers, and this would make %d: give this one fewer", maxProducers, total)
	case p != nil && spec.GetInbox().GetProducers() != 0 && producersOf(spec) < p.inbox.limit:
		return invalid("the inbox %q remembers %d producers, and that can only grow", name, p.inbox.limit)
	}
	return nil
}

// putInbox follows checkInbox.
func (m *Machine) putInbox(p *pool, spec *pb.PoolSpec) {
	if p.inbox == nil {
		p.makeInbox()
		if p.inbox.limit = producersOf(spec); m.has(soughtInboxes) {
			p.inbox.created = m.index
		}
	}
	p.inbox.limit = max(p.inbox.limit, int(spec.GetInbox().GetProducers()))
}

// checkNotInbox refuses what only a shard with a holder can do. The pool may be nil.
func (p *pool) checkNotInbox() error {
	if p == nil || p.inbox == nil {
		return nil
	}
	return invalid("%q is an inbox, whose partitions have no holders and no cursors: publish to it, or read it", p.name)
}

func (p *pool) inboxInfo() *pb.PoolInfo {
	return &pb.PoolInfo{Spec: &pb.PoolSpec{Name: p.name, Shards: p.size, Inbox: &pb.InboxSpec{Producers: uint32(p.inbox.limit)}},
		State: p.state, Producers: uint32(len(p.inbox.places)), NamedProducers: uint32(p.inbox.named)}
}

// inboxOf returns the inbox that an append publishes to, or nil.
func (ps *poolTable) inboxOf(a *wire.Append) *pool {
	if !a.IsSave() {
		return nil
	} else if p, _ := ps.poolOf(a.Shard); p != nil && p.inbox != nil {
		return p
	}
	return nil
}

// judgePublish changes nothing. The sender learns more of a refusal from findInbox.
func (m *Machine) judgePublish(p *pool, a *wire.Append) (s wire.Save, h inbox.Head, _ wire.Status) {
	s, err := a.Save()
	h, ok := inbox.ParseHead(s.Cursor)
	switch {
	case err != nil || !ok || a.Token != inbox.Token || h.Shape != p.inbox.shape || !s.HasParts() || !p.holds(0, &s):
		return s, h, wire.Fenced
	case h.Epoch != 0 && h.Epoch != m.publishEpoch(), h.Producer.IsStopped(h.Epoch, m.publishEpoch()):
		return s, h, wire.Fenced
	case h.Epoch == 0 && m.has(summedPublishes): // a sender from before version 6 then looks the epoch up
		return s, h, wire.Fenced
	case h.Repeats.Count > 0 && (!m.has(notedRepeats) || uint64(h.Repeats.Count) >= s.Number):
		return s, h, wire.Fenced
	case m.halt != nil: // which stops all other appends by ending their sessions
		return s, h, wire.Fenced
	case m.Authorize(h.Key, pb.Role_ROLE_WRITE, p.inbox.reach) != nil || wire.Binding(a.Secret) != wire.BindingOf(m.key(h.Key)):
		return s, h, wire.Fenced
	}
	known, err := p.inbox.find(h.Producer)
	switch end := s.Number + uint64(a.Events()); {
	case err != nil:
		return s, h, wire.Fenced
	case s.Number == known.next && inbox.Differ(h.Before, known.sum):
		return s, h, wire.Conflict
	case s.Number == known.next:
		return s, h, wire.Stored
	case s.Number > known.next:
		return s, h, wire.OutOfOrder
	case s.Number < known.doubted, end > known.next, end == known.next && h.LastSum != known.lastSum, s.Number == 1 && h.FirstSum != known.firstSum:
		return s, h, wire.Conflict
	case p.inbox.openings[h.Producer].Mismatch(s.Number, h.Opening) != 0:
		return s, h, wire.Conflict
	case end == known.next && h.Before != 0 && inbox.Differ(h.Before+h.Added, known.sum):
		return s, h, wire.Conflict
	}
	return s, h, wire.Repeated
}

// publishEpoch changes with each recovery. It is 0 only while publishes may not name it.
func (m *Machine) publishEpoch() uint32 {
	if !m.has(runningSums) {
		return 0
	}
	return m.epochs.ForPublishes()
}

// publish decides a publish that is at a place in its bundle.
func (ap *appender) publish(p *pool, a *wire.Append, place int) wire.Status {
	s, h, status := ap.m.judgePublish(p, a)
	if status == wire.Stored {
		if ap.m.has(summedPublishes) {
			p.inbox.beginSum(&h)
		}
		before, _ := p.inbox.find(h.Producer) // judgePublish has found it
		last, call := before.checkpointsAfter(h.Repeats)
		if known := p.inbox.advance(&h, s.Number+uint64(a.Events())); ap.m.has(lastPublishes) {
			known.last, known.call = last, call
		}
		ap.numberParts(p, &s, inbox.Token, place)
	}
	return status
}

// screenPublish is Screen for a publish.
func (m *Machine) screenPublish(p *pool, a *wire.Append) wire.Status {
	if _, _, status := m.judgePublish(p, a); status != wire.Stored && status != wire.OutOfOrder {
		return status
	}
	return 0
}

func (m *Machine) findInbox(key uint64, r *pb.FindInboxRequest) (*pb.Response, error) {
	p, err := m.findPool(key, pb.Role_ROLE_WRITE, r.GetInbox())
	switch whole, _ := m.findPool(key, pb.Role_ROLE_WRITE, path.Dir(r.GetInbox())); {
	case pb.CodeOf(err) == pb.Code_CODE_NOT_FOUND && whole != nil && whole.inbox != nil:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no inbox %q: publish to %q, where the subject chooses the partition", r.GetInbox(), whole.name)
	case pb.CodeOf(err) == pb.Code_CODE_NOT_FOUND:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no inbox %q: create it with `driftproof inbox create`", r.GetInbox())
	case err != nil:
		return nil, err
	case p.inbox == nil:
		return nil, invalid("%q is not an inbox, and only the holders of its shards can append: publish to an inbox that they read", p.name)
	}
	found := &pb.Inbox{FirstShard: uint32(p.id(0)), Partitions: p.size, Shape: p.inbox.shape, KeyId: key, Birth: p.inbox.admitted + 1, Next: 1,
		Epoch: m.publishEpoch()}
	if r.GetProducer() != "" {
		id, err := inbox.ParseID(r.GetProducer())
		if err != nil {
			return nil, err
		}
		known, err := p.inbox.find(id)
		if err != nil {
			return nil, err
		}
		found.Next, found.FirstSum, found.LastSum = known.next, known.firstSum, known.lastSum
		if m.has(runningSums) {
			found.RunningSum, found.Opening = known.sum, []byte(p.inbox.openings[id])
		}
		if m.has(lastPublishes) {
			found.LastPublish, found.SumBeforeLast = cmp.Or(known.last.Number, known.next), known.last.Sum
			found.EventBeforeLast = known.last.EventBefore
			found.LastCall, found.SumBeforeCall, found.EventBeforeCall = known.call.Number, known.call.Sum, known.call.EventBefore
		}
		if found.Doubted = known.doubted; known.doubted != 0 {
			found.FirstSum++ // a Go client of 0.5.0 confirms repeats by itself, and this stops one that begins at 1
		}
	}
	return &pb.Response{Body: &pb.Response_Inbox{Inbox: found}}, nil
}

func (ps *poolTable) appendInboxes(b []byte) []byte {
	for _, p := range ps.pools {
		if b = varint.Append(b, uint64(one(p.inbox != nil))); p.inbox != nil {
			b = p.inbox.appendTo(b)
		}
	}
	return b
}

func (ld *loader) readInboxes() {
	d := ld.from
	for _, p := range ld.pools {
		if d.bool() && d.require(p.size == p.block && p.inner == nil && p.outer == nil && p.group == nil, "an inbox is not valid") {
			p.makeInbox()
			p.inbox.read(d)
		}
	}
}
