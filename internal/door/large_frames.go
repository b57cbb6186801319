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

// A sender that needs over a second for sampleBytes would keep its room for long, so the slow senders of a key share only
// a part of its room. So much of a large frame is read before it waits, to find out.
const sampleBytes, maxSlowPerKey = 256 << 10, 128 << 20

// While others wait, a connection that has room is dropped after a silence of roomBeats. Its network may be gone.
const roomBeats = 5 * beatsPerSecond

// frameRoom bounds the buffers of the large frames that are arriving.
type frameRoom struct {
	all     *semaphore.Weighted
	byKey   sync.Map // of *keyRoom, by the key's id
	waiting atomic.Int32
}

type keyRoom struct {
	slow, all    *semaphore.Weighted
	quickWaiting atomic.Int32
}

func (r *frameRoom) of(key uint64) *keyRoom {
	found, ok := r.byKey.Load(key)
	if !ok {
		found, _ = r.byKey.LoadOrStore(key, &keyRoom{slow: semaphore.NewWeighted(maxSlowPerKey), all: semaphore.NewWeighted(maxArrivingPerKey)})
	}
	return found.(*keyRoom)
}

// take waits for room, and returns what gives it back.
func (r *frameRoom) take(ctx context.Context, key uint64, size int64) (release func(), _ error) {
	own := r.of(key)
	own.quickWaiting.Add(1)
	defer own.quickWaiting.Add(-1)
	return r.takeEach(ctx, size, own.all, r.all)
}

// takeSlowly is take for a slow sender.
func (r *frameRoom) takeSlowly(ctx context.Context, key uint64, size int64) (release func(), _ error) {
	own := r.of(key)
	return r.takeEach(ctx, size, own.slow, own.all, r.all)
}

func (r *frameRoom) takeEach(ctx context.Context, size int64, rooms ...*semaphore.Weighted) (release func(), _ error) {
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	taken := 0
	release = func() {
		for _, room := range rooms[:taken] {
			room.Release(size)
		}
	}
	for ; taken < len(rooms); taken++ {
		if err := rooms[taken].Acquire(ctx, size); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// wasSlow judges the bytes that have come since c.readFrom.
func (c *conn) wasSlow(bytes int) bool { return isSlow(bytes, c.door.beats.Load()-c.readFrom) }

func isSlow(bytes int, beats int64) bool { return beats > int64(bytes)*beatsPerSecond/sampleBytes }

// pace follows a sender that got its room as a quick one.
type pace struct {
	since int64
	bytes int
}

// paceBeats is how long such a sender must be slow to count as that.
const paceBeats = 3 * beatsPerSecond

var errTurnedSlow = errors.New("the client has slowed down in a large frame, and others need its room")

// notePace moves a sender that has slowed down to the slow senders' part of the room. If that is full, it must give way to a quick one.
func (c *conn) notePace(bytes int) error {
	p, now := c.pace, c.door.beats.Load()
	if p.bytes += bytes; now-p.since < paceBeats {
		return nil
	}
	switch own, size := c.door.frameRoom.of(c.key.GetId()), int64(c.roomSize); {
	case !isSlow(p.bytes, now-p.since):
		*p = pace{since: now}
	case own.slow.TryAcquire(size):
		rest := c.releaseRoom
		c.pace, c.releaseRoom = nil, func() { rest(); own.slow.Release(size) }
	case own.quickWaiting.Load() > 0 && !own.all.TryAcquire(0): // which fails only behind a waiter
		return errTurnedSlow
	}
	return nil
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
	if c.sendsSlowly || c.wasSlow(sampleBytes) { // the sample alone may have gathered in the kernel, behind the last frame
		c.releaseRoom, err = d.frameRoom.takeSlowly(waiting, c.key.GetId(), int64(size))
	} else if c.releaseRoom, err = d.frameRoom.take(waiting, c.key.GetId(), int64(size)); err == nil {
		c.pace = &pace{since: d.beats.Load()}
	}
	c.roomSize = size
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
		c.sendsSlowly = c.wasSlow(c.roomSize / 2)
		c.frames.Rest()
		c.releaseRoom()
		c.releaseRoom, c.pace = nil, nil
	}
}

func (c *conn) sayReceiving() {
	c.out.Send(wire.TypeProbed, wire.Probed{HasLeader: c.door.InTouch(), HoldsAppends: true, Receiving: true}.AppendTo)
}
