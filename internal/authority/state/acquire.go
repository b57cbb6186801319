package state

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	maxWaitersPerShard = 1 << 16
	maxWaitsPerSession = 1 << 16
	maxWaiters         = 1 << 22
)

// waiter is a place in a shard's queue, which is sorted by ticket. A vacant shard has no queue.
type waiter struct {
	ticket uint64
	slot   sessionID
}

func byTicket(a, b waiter) int { return cmp.Compare(a.ticket, b.ticket) }

// waitLists has the queue of sessions for each shard that some wait for.
type waitLists struct {
	queues  map[wire.ShardID][]waiter
	waiters int
	tickets uint64 // the last place given in any queue
}

func errTooManyShards(n int) error {
	return invalid("a request names at most %d shards, and this one has %d", wire.MaxShardsPerCall, n)
}

func (m *Machine) acquire(s *session, r *pb.AcquireRequest) error {
	if err := m.checkRoom(s, func() bool { return m.refusesPart(s, r) }); err != nil {
		return err
	}
	if n := len(r.GetShards()); n > wire.MaxShardsPerCall {
		m.refuse(s, "", "", errTooManyShards(n))
		return nil
	}
	if err := m.checkSurplus(s, r); err != nil {
		return err
	}
	if m.awaitsRollCall(s, r) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a shard's holder is being taken over: send this again")
	}
	for _, name := range r.GetShards() {
		if err := m.acquireOne(s, name, r); err != nil {
			m.refuse(s, name, "", err)
		}
	}
	return nil
}

// refusesPart says whether acquire might refuse any of a request's names.
func (m *Machine) refusesPart(s *session, r *pb.AcquireRequest) bool {
	n, named := len(r.GetShards()), map[string]bool{}
	noPlaces := s.places+n > maxWaitsPerSession || m.waiters+n > maxWaiters
	noShards := m.LivingShards()+n > MaxShards || m.namesFull() || m.checkNewStreams(s.key, n) != nil
	return n > wire.MaxShardsPerCall || slices.ContainsFunc(r.GetShards(), func(name string) bool {
		id, exists := m.Lookup(name)
		cannotQueue := named[name] || exists && (noPlaces || len(s.waiting[id]) > 0 || len(m.queues[id]) >= maxWaitersPerShard)
		named[name] = true
		return r.GetWait() && cannotQueue || !exists && noShards || m.checkAcquire(s, name) != nil
	})
}

func (m *Machine) checkAcquire(s *session, name string) error {
	if err := m.checkAccess(s.key, pb.Role_ROLE_WRITE, name); err != nil {
		return err
	}
	if p, index := m.poolNamed(name); p != nil {
		return cmp.Or(m.checkBlockAccess(s.key, pb.Role_ROLE_WRITE, p), m.checkByName(p, name, index))
	}
	return nil
}

func (m *Machine) acquireOne(s *session, name string, r *pb.AcquireRequest) error {
	if err := m.checkAcquire(s, name); err != nil {
		return err
	}
	id, ok := m.Lookup(name)
	if !ok {
		if m.LivingShards() == MaxShards || m.namesFull() {
			return invalid("the cluster has reached its limit of %d shards, or of 4 GiB of their names", MaxShards)
		}
		if err := m.checkNewStreams(s.key, 1); err != nil {
			return err
		}
		m.countNewStream(s.key)
		id = m.takeIDs(1).first
		m.names.add(id, name)
	}
	// The sweep may not have come to this shard yet. Freeing it here serves its queue first.
	if sh := m.shard(id); sh.phase != vacant && m.sessions[sh.holder].ended {
		m.free(m.holdingOf(id), id)
	}
	switch {
	case m.shard(id).phase == vacant:
		m.grant(s.holdings[0], id)
	case r.GetWait():
		return m.enqueue(s, id, r.GetFurther() && m.has(severalPlaces))
	default:
		m.record(s, change{kind: pb.Change_KIND_BUSY, shard: id})
	}
	return nil
}

func (m *Machine) enqueue(s *session, id wire.ShardID, further bool) error {
	full := func(what string, limit int) error {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s has its limit of %d queued acquires: try later, or use a pool", what, limit)
	}
	switch {
	case len(s.waiting[id]) > 0 && !further:
		return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "the session is already in the queue for %q", m.name(id))
	case len(m.queues[id]) >= maxWaitersPerShard:
		return full("the shard", maxWaitersPerShard)
	case s.places >= maxWaitsPerSession:
		return full("the session", maxWaitsPerSession)
	case m.waiters >= maxWaiters:
		return full("the cluster", maxWaiters)
	}
	m.tickets++
	m.addWaiter(s, id, m.tickets)
	return nil
}

func (wl *waitLists) addWaiter(s *session, id wire.ShardID, ticket uint64) {
	if s.waiting == nil {
		s.waiting = map[wire.ShardID][]uint64{}
	}
	s.waiting[id] = append(s.waiting[id], ticket)
	s.places++
	wl.queues[id] = append(wl.queues[id], waiter{ticket, s.id})
	wl.waiters++
}

// dequeue gives up one of the session's places in a queue, which count from 0.
func (m *Machine) dequeue(s *session, id wire.ShardID, place int) {
	m.editSession(s)
	queue := m.queues[id]
	switch i, _ := slices.BinarySearchFunc(queue, waiter{ticket: s.waiting[id][place]}, byTicket); {
	case len(queue) == 1:
		delete(m.queues, id)
	case i == 0:
		m.queues[id] = queue[1:]
	default:
		m.queues[id] = slices.Delete(queue, i, i+1)
	}
	switch tickets := s.waiting[id]; {
	case len(tickets) == 1:
		delete(s.waiting, id)
	case place == 0:
		s.waiting[id] = tickets[1:]
	default:
		s.waiting[id] = slices.Delete(tickets, place, place+1)
	}
	s.places--
	m.waiters--
}

func (m *Machine) grantToWaiter(id wire.ShardID) {
	for len(m.queues[id]) > 0 {
		s := m.sessions[m.queues[id][0].slot]
		m.dequeue(s, id, 0)
		if m.mayWrite(s) {
			m.grant(s.holdings[0], id)
			return
		}
	}
}

func (m *Machine) release(s *session, r *pb.ReleaseRequest) error {
	if n := max(len(r.GetLeases()), len(r.GetWithdraw())); n > wire.MaxShardsPerCall {
		if err := m.checkRoom(s, always); err != nil {
			return err
		}
		m.refuse(s, "", "", errTooManyShards(n))
		return nil
	}
	if err := m.checkSurplus(s, r); err != nil {
		return err
	}
	for i, name := range r.GetWithdraw() {
		// Places are counted from the back, since a grant may have taken the front ones while the request was on its way.
		behind := 0
		if i < len(r.GetPlacesBehind()) && m.has(severalPlaces) {
			behind = int(min(r.GetPlacesBehind()[i], maxWaitsPerSession))
		}
		if id, ok := m.Lookup(name); ok && behind < len(s.waiting[id]) {
			m.dequeue(s, id, len(s.waiting[id])-1-behind)
			m.record(s, change{kind: pb.Change_KIND_WITHDRAWN, shard: id})
		}
	}
	for _, lease := range r.GetLeases() {
		id := wire.ShardID(lease.GetShardId())
		sh := m.shard(id)
		if sh.holder != s.id || sh.token != wire.Token(lease.GetToken()) || sh.phase == resting {
			continue
		}
		if h := m.holdingOf(id); h.member && sh.phase == held {
			m.rest(h, id)
		} else {
			m.free(h, id)
		}
	}
	return nil
}

func (m *Machine) revokeByName(key uint64, r *pb.RevokeRequest) error {
	id, err := m.findShard(key, pb.Role_ROLE_ADMIN, r.GetShard())
	if err != nil {
		return err
	}
	id = m.LeaseOf(id)
	p, _ := m.poolOf(id)
	if err := m.checkBlockAccess(key, pb.Role_ROLE_ADMIN, p); err != nil {
		return err
	}
	switch sh, token := m.shard(id), wire.Token(r.GetToken()); {
	case token == 0 || token > sh.token:
		return invalid("%q was never granted with token %d; its latest token is %d", r.GetShard(), token, sh.token)
	case token == sh.token && m.live(sh):
		m.revoke(m.holdingOf(id), id)
	}
	return nil
}

// findShard returns a shard that must exist and that the key may use.
func (m *Machine) findShard(key uint64, role pb.Role, name string) (wire.ShardID, error) {
	if err := m.checkAccess(key, role, name); err != nil {
		return 0, err
	}
	id, ok := m.Lookup(name)
	if !ok {
		return 0, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no shard %q: nobody has ever acquired it", name)
	}
	return id, nil
}
