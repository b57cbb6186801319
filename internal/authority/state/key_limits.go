package state

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// A key has two limits. Apply keeps it to its streams, and the doors to its bytes a second. See journal/key-limits.md.
const (
	// defaultMaxStreams is twice what the largest user that we know of will need, and leaves the others over a third of the room for names.
	defaultMaxStreams = 10_000_000
	// minBytesPerSecond is low for any real use, and catches a number that was meant in another unit.
	minBytesPerSecond = 1 << 10
)

// MaxStreams returns how many streams a key may create by acquiring new names.
func MaxStreams(k *pb.Key) uint64 {
	if l := k.GetLimits(); l != nil && l.MaxStreams != nil {
		return l.GetMaxStreams()
	}
	return defaultMaxStreams
}

// checkNewStreams says why a key may not create so many more streams.
func (m *Machine) checkNewStreams(key uint64, count int) error {
	if k := m.key(key); m.has(keyLimits) && k.GetId() != 0 && m.streamsOf[key]+uint64(count) > MaxStreams(k) {
		return pb.Errorf(pb.Code_CODE_DENIED, "the key %q has created its limit of %d streams: use one that exists, or have `driftproof key limit` raise that",
			k.GetName(), MaxStreams(k))
	}
	return nil
}

func (m *Machine) countNewStream(key uint64) {
	if m.has(keyLimits) && m.needsKeys() {
		m.streamsOf[key]++
	}
}

// checkLimits says why a key may not set some limits. Only one that may do everything can, or a tenant's admin could lift its own.
func (kr *keyring) checkLimits(by uint64, limits *pb.KeyLimits) error {
	if rate := limits.GetBytesPerSecond(); rate != 0 && rate < minBytesPerSecond {
		return invalid("a limit of %d bytes a second is below the least, which is 1KiB: give 0 for none", rate)
	} else if limits == nil {
		return nil
	}
	return kr.Authorize(by, pb.Role_ROLE_ADMIN, "")
}

func (m *Machine) limitCommand(by uint64, r *pb.LimitKeyRequest) adminCommand {
	return adminCommand{kind: "limit-key", name: r.GetId(),
		run:       func() (*pb.Response, error) { return nil, m.limitKey(by, r) },
		overrides: func() bool { return m.checkLimits(by, r.GetLimits()) == nil }}
}

func (m *Machine) limitKey(by uint64, r *pb.LimitKeyRequest) error {
	if r.GetLimits() == nil {
		return invalid("the request has no limits")
	} else if err := m.checkLimits(by, r.GetLimits()); err != nil {
		return err
	}
	place, known := m.placeOf(r.GetId())
	if !known || !m.keyIsValid(r.GetId()) {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no key with the id %d", r.GetId())
	}
	k := proto.CloneOf(m.keys[place])
	proto.Merge(k, &pb.Key{Limits: r.GetLimits()})
	m.keys[place], m.out.Limited = k, true
	return nil
}

// KeyRates returns the limits that the doors apply.
func (kr *keyring) KeyRates() (rates []*pb.KeyRate) {
	for _, k := range kr.keys {
		if rate := k.GetLimits().GetBytesPerSecond(); rate != 0 {
			rates = append(rates, &pb.KeyRate{Binding: uint64(wire.BindingOf(k)), BytesPerSecond: rate})
		}
	}
	return rates
}

// StreamCreators returns the valid keys that have created streams.
func (kr *keyring) StreamCreators() (keys []*pb.Key) {
	for _, k := range kr.keys {
		if kr.streamsOf[k.GetId()] > 0 {
			keys = append(keys, kr.withStreams(k))
		}
	}
	return keys
}

func (kr *keyring) withStreams(k *pb.Key) *pb.Key {
	k = withoutHash(k)
	k.Streams = kr.streamsOf[k.GetId()]
	return k
}

func (kr *keyring) appendStreamCounts(b []byte) []byte {
	b = varint.Append(b, uint64(len(kr.streamsOf)))
	for _, id := range slices.Sorted(maps.Keys(kr.streamsOf)) {
		b = varint.Append(b, id, kr.streamsOf[id])
	}
	return b
}

func (ld *loader) readStreamCounts() {
	d := ld.from
	for range d.upTo(maxKeys) {
		id := d.count()
		ld.streamsOf[id] = d.count()
	}
}
