package door

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A frame is read whole before anything else counts it. So a large one first waits for room for all of it, and its
// client's TCP window closes meanwhile. One key cannot take all the room, since it could keep that by sending slowly.
const maxArriving, maxArrivingPerKey = 256 << 20, 192 << 20

// A frame that fits in modestFrame never waits. That is any that a client has joined from small appends.
const modestFrame = 512 << 10

// While others wait, a connection that has room is dropped after a silence of roomBeats. Its network may be gone.
const roomBeats = 5 * beatsPerSecond

// frameRoom bounds the buffers of the large frames that are arriving.
type frameRoom struct {
	all     *semaphore.Weighted
	byKey   sync.Map // of *semaphore.Weighted, by the key's id
	waiting atomic.Int32
}

// take waits for room, and returns what gives it back.
func (r *frameRoom) take(ctx context.Context, key uint64, size int64) (release func(), _ error) {
	found, ok := r.byKey.Load(key)
	if !ok {
		found, _ = r.byKey.LoadOrStore(key, semaphore.NewWeighted(maxArrivingPerKey))
	}
	own := found.(*semaphore.Weighted)
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	if err := own.Acquire(ctx, size); err != nil {
		return nil, err
	}
	if err := r.all.Acquire(ctx, size); err != nil {
		own.Release(size)
		return nil, err
	}
	return func() {
		r.all.Release(size)
		own.Release(size)
	}, nil
}

// errMustLeave says that a connection may have to wait, which it cannot do in a round.
var errMustLeave = errors.New("a large frame is not read in a round")

// awaitRoom is the Admit of c.frames.
func (c *conn) awaitRoom(size int) (err error) {
	if c.releaseRoom != nil || size <= modestFrame {
		return nil
	} else if c.inRound {
		return errMustLeave
	}
	d := c.door
	c.dropAt.Store(0) // the silence is the door's doing
	waiting, stop := context.WithCancel(d.ctx)
	defer stop()
	telling := d.cfg.Clock.AfterFunc(beat, func() { clock.Every(waiting, d.cfg.Clock, beat, c.sayReceiving) })
	defer telling.Stop()
	c.releaseRoom, err = d.frameRoom.take(waiting, c.key.GetId(), int64(size))
	c.hasRoom.Store(err == nil)
	return err
}

// dropEarlierBy returns how many beats sooner than others the connection is dropped for a silence.
func (c *conn) dropEarlierBy() int64 {
	if c.hasRoom.Load() && c.door.frameRoom.waiting.Load() > 0 {
		return frameBeats - roomBeats
	}
	return 0
}

// leaveRoom follows each frame, and the connection's end.
func (c *conn) leaveRoom() {
	if c.releaseRoom != nil {
		c.hasRoom.Store(false)
		c.frames.Rest()
		c.releaseRoom()
		c.releaseRoom = nil
	}
}

func (c *conn) sayReceiving() {
	c.out.Send(wire.TypeProbed, wire.Probed{HasLeader: c.door.InTouch(), HoldsAppends: true, Receiving: true}.AppendTo)
}
