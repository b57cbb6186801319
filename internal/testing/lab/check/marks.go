package check

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// MostSharedShards is the most shards for which a host's marks fit in one event.
const MostSharedShards = wire.MaxEventBytes / binary.MaxVarintLen64

// marks count, by shard, the events that have been checked.
//
// Hosts pass theirs through the cluster under test, each in a stream of its own, so they need no other
// channel. If the cluster garbled them, events would be trimmed unchecked, and a trail reports that.
type marks []uint64

func marksStream(host string) string { return "trail/" + host }

func (m marks) publish(ctx context.Context, c *driftproof.Client, host string) error {
	l, err := c.Acquire(ctx, marksStream(host))
	if err != nil {
		return err
	}
	return errors.Join(l.Send(ctx, nil, varint.Append(nil, m...)), l.Release(ctx))
}

// lowerTo lowers the marks to those that a host published last.
func (m marks) lowerTo(ctx context.Context, c *driftproof.Client, host string) error {
	for e, err := range c.Read(ctx, marksStream(host), driftproof.ReadOptions{Last: 1}) {
		if err != nil {
			return err
		}
		m.lower(e.Data)
		return nil
	}
	return errors.New("it has published no marks yet")
}

// lower takes a mark that is missing or malformed for 0.
func (m marks) lower(event []byte) {
	r := varint.Reader{Rest: event}
	for shard := range m {
		m[shard] = min(m[shard], r.Next())
	}
}
