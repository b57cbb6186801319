package bundler

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A key's limit works through the credit. Its senders get little, so their backlog waits with them, and they are
// turned back while the key is ahead of its rate. See journal/key-limits.md.
const (
	// A key may be this far ahead of its rate, and each of its senders gets creditFor of that rate.
	mostAhead, creditFor = 250 * time.Millisecond, 10 * time.Millisecond
)

// meter counts what one API key has written through this door, in wire.Cost.
type meter struct {
	taken, refused atomic.Uint64
	rate           atomic.Uint64          // a second, or 0 for no limit
	key            atomic.Pointer[pb.Key] // has no name while the door has only had datagrams from it

	mu     sync.Mutex
	paidAt clock.Instant // when the rate will have covered all that was taken
}

// isAhead reports whether the key must wait. A nil meter never does.
func (m *meter) isAhead(now clock.Instant) bool {
	if m == nil || m.rate.Load() == 0 {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	ahead := m.paidAt.Sub(now) > mostAhead
	if ahead {
		m.refused.Add(1)
	}
	return ahead
}

func (m *meter) charge(cost int, now clock.Instant) {
	if m == nil {
		return
	}
	m.taken.Add(uint64(cost))
	if rate := m.rate.Load(); rate != 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.paidAt = max(m.paidAt, now).Add(time.Duration(uint64(cost) * uint64(time.Second) / rate))
	}
}

// lower returns the credit for one of the key's senders.
func (m *meter) lower(c wire.Credit) wire.Credit {
	if m != nil {
		if rate := m.rate.Load(); rate != 0 {
			c.Bytes = int(min(uint64(c.Bytes), rate/uint64(time.Second/creditFor)))
		}
	}
	return c
}

// meters finds a key's meter by its binding, which comes with every append.
type meters struct {
	byBinding sync.Map
	mu        sync.Mutex // keeps a trim from dropping a meter that is getting a limit or a name
}

// of returns nil in a cluster with no keys.
func (ms *meters) of(binding wire.Binding) *meter {
	if binding == 0 {
		return nil
	}
	m, ok := ms.byBinding.Load(binding)
	if !ok {
		m, _ = ms.byBinding.LoadOrStore(binding, new(meter))
	}
	return m.(*meter)
}

func (ms *meters) all(yield func(wire.Binding, *meter) bool) {
	ms.byBinding.Range(func(binding, m any) bool { return yield(binding.(wire.Binding), m.(*meter)) })
}

// setRates takes all the limits that the cluster has. A key whose limit changes starts afresh.
func (ms *meters) setRates(list []*pb.KeyRate, now clock.Instant) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	rates := map[wire.Binding]uint64{}
	for _, r := range list {
		rates[wire.Binding(r.GetBinding())] = r.GetBytesPerSecond()
		ms.of(wire.Binding(r.GetBinding()))
	}
	for binding, m := range ms.all {
		if m.mu.Lock(); m.rate.Swap(rates[binding]) != rates[binding] {
			m.paidAt = now
		}
		m.mu.Unlock()
	}
}

// trim drops the meters that neither limit a key nor report on a valid one.
func (ms *meters) trim(barred func(key uint64) bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for binding, m := range ms.all {
		if key := m.key.Load(); m.rate.Load() == 0 && (key == nil || barred(key.GetId())) {
			ms.byBinding.Delete(binding)
		}
	}
}

// NoteKey tells the bundler the name of a key, for the metrics.
func (s *Bundler) NoteKey(key *pb.Key) {
	s.meters.mu.Lock()
	defer s.meters.mu.Unlock()
	if m := s.meters.of(wire.BindingOf(key)); m != nil {
		m.key.Store(key)
	}
}

// NoteKeyID is NoteKey for a key that may come only by datagram, which gives no name.
func (s *Bundler) NoteKeyID(binding wire.Binding, id uint64) {
	s.meters.mu.Lock()
	defer s.meters.mu.Unlock()
	if m := s.meters.of(binding); m != nil && m.key.Load() == nil {
		m.key.Store(&pb.Key{Id: id})
	}
}

func (ms *meters) collect(sink metrics.Sink) {
	type reading struct {
		key            *pb.Key
		taken, refused uint64
	}
	var readings []reading
	for _, m := range ms.all {
		if r := (reading{m.key.Load(), m.taken.Load(), m.refused.Load()}); r.key != nil && r.taken > 0 {
			readings = append(readings, r)
		}
	}
	slices.SortFunc(readings, func(a, b reading) int { return cmp.Compare(b.taken, a.taken) })
	for _, r := range readings[:min(len(readings), metrics.MaxKeys)] {
		labels := []string{"key", r.key.GetName(), "key_id", strconv.FormatUint(r.key.GetId(), 10)}
		sink.Counter("door_key_bytes_total", "Bytes that an API key has written through this door, as its limit counts them.", r.taken, labels...)
		sink.Counter("door_key_limited_total", "Times that the key's writes were turned back for its limit.", r.refused, labels...)
	}
}
