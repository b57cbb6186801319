package stormsim

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// These three interfaces are all that the workers, the checks and the reports know of the client. Below it lie conn and packet.

// A client is one worker's. It connects, and keeps a session open, by itself.
type client interface {
	// acquire waits for a shard, in each session.
	acquire(shard string)
	// join takes shards of the pool, in each session, and releases each as soon as it is recalled.
	join(pool string)
	// kill stops the client without a word, and closes its sockets.
	kill()
	// pause stops it for a time. What arrives meanwhile waits.
	pause(time.Duration)
}

// A lease is one grant.
type lease interface {
	// append is false if the client does not take the events now. Otherwise one answer with the tag follows.
	append(tag uint64, events [][]byte) bool
	// held says what the lease's worker would be told at this instant, even if it is dead.
	held() bool
}

// An owner is told what happens in its client. It must not call the client meanwhile, except for held.
type owner interface {
	// granted returns the value by which later calls name the lease.
	granted(shard string, id wire.ShardID, token wire.Token, l lease) *grant
	released()
	lost(*grant)
	suspended()
	resumed()
	// answered is not called for an append whose outcome is unknown.
	answered(g *grant, tag uint64, seq wire.Seq, stored bool)
}

// newClient starts a client. A warm one has known the cluster before, and so does not ask what is revoked.
func (w *world) newClient(o owner, via *thinLink, hasUDP, warm bool) client {
	return w.newGoClient(o, via, hasUDP, warm)
}
