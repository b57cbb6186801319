package door

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

const (
	maxHelloBytes  = 4 << 10
	maxClientFrame = 6 << 20
	// A client that leaves this much unread is stuck, and is dropped.
	maxUnread = 128 << 20
	// One that is only slow must not get there by reading many streams at once. With this much unread
	// it is refused further pages, and asks again.
	pageBacklog   = 16 << 20
	smallPage     = 1 << 10
	maxUnanswered = 32768
	// A client must say hello within the first time. Later it must not stall for the second, in a frame that it
	// has begun or in taking what is written to it.
	helloBeats = 10 * beatsPerSecond
	frameBeats = 60 * beatsPerSecond
	// lingerAfterRefusal is how long a refused client gets to read why.
	lingerAfterRefusal = time.Second
)

// conn is one client's connection.
type conn struct {
	door   *Door
	raw    net.Conn   // beneath any TLS, so that closing it never blocks
	paced  *pacedConn // nil without TLS
	stream net.Conn
	frames *wire.Reader
	out    *wire.Outbox
	bundler.Account
	key *pb.Key // set by the handshake
	// earlier is set by the handshake too, unless the client names its version.
	earlier *earlierProducers
	full    error // the refusal, if it came while the door was full

	dropAt     atomic.Int64  // the beat by which more of the frame being read must come, or 0
	unanswered atomic.Int32  // requests
	hasRoom    atomic.Bool   // in Door.frameRoom
	founding   atomic.Uint64 // that the client expects, or 0
	placeOf    atomic.Uint64 // the key for which it counts in Door.places, or 0
	load       load

	welcomed    bool                     // guarded by Door.mu
	keyless     *list.Element            // its place in Door.keyless; likewise
	standby     *list.Element            // its place in Door.standbys; likewise
	givesWayAt  int64                    // the beat from which it may lose its place among the keyless; likewise
	askedToMove bool                     // likewise
	writes      uint64                   // the outbox's count; guarded by Door.mu
	wroteAt     int64                    // the last beat in which it had risen or nothing was to write; likewise
	secrets     map[wire.Secret]struct{} // guarded by sessions.mu
	arriving    map[wire.Secret]struct{} // guarded by sessions.mu
	gone        bool                     // guarded by sessions.mu

	// These are the reader's.
	publisher *publisher     // nil until it publishes
	lookedUp  inbox.Producer // the latest that it has asked about
	phase     phase
	tellAt    int64  // the beat from which the client is told that the frame being read is still arriving
	next      *frame // one that was too slow to handle in a round
	inRound   bool
	polled    bool // the poller reads it, and then has the bundles sent
	isStandby bool
	// releaseRoom is set while a large frame, of at most roomSize, has room.
	releaseRoom func()
	pace        *pace // or nil
	roomSize    int
	// readFrom is the beat in which the frame being read began, or got its room. sendsSlowly is about the last large one.
	readFrom    int64
	sendsSlowly bool

	// These are what a small append and its answer touch. They are filled before the first is read.
	reading, writing prefetch.Set
}

func newConn(d *Door, raw net.Conn) *conn {
	c := &conn{door: d, raw: raw, stream: raw, wroteAt: d.beats.Load()}
	if d.cfg.TLS != nil {
		c.paced = &pacedConn{Conn: raw, handshakes: d.handshakes}
		c.stream = socket.Secure(c.paced, tls.Server, d.cfg.TLS)
	}
	c.frames, c.out = wire.NewReader(c), wire.NewSharedOutbox(c.stream, maxUnread)
	c.dropAt.Store(d.beats.Load() + helloBeats)
	return c
}

// Read feeds c.frames, and notes when it waits in the middle of a frame.
func (c *conn) Read(p []byte) (int, error) {
	if c.frames.Buffered() > 0 {
		if now := c.door.beats.Load(); c.dropAt.CompareAndSwap(0, now+frameBeats) {
			c.readFrom, c.tellAt = now, now+2 // the present beat may be nearly over
		}
	}
	n, err := c.stream.Read(p)
	if n > 0 && c.frames.Buffered() > 0 {
		c.noteProgress()
	}
	if c.pace != nil && err == nil {
		if err = c.notePace(n); err != nil {
			_ = c.raw.Close()
		}
	}
	return n, err
}

// noteProgress keeps either end of a slow link from taking the other for silent, so that a frame is not sent again for ever.
func (c *conn) noteProgress() {
	if now := c.door.beats.Load(); c.tellAt != 0 && now >= c.tellAt { // it is 0 during the handshake
		c.tellAt = now + 1
		c.dropAt.Store(now + frameBeats)
		c.sayReceiving()
	}
}

func (c *conn) dropIfStalled(now int64) {
	if writes, busy := c.out.Progress(); !busy || writes != c.writes {
		c.writes, c.wroteAt = writes, now
	}
	if at := c.dropAt.Load(); at != 0 && now > at-c.dropEarlierBy() || now > c.wroteAt+frameBeats {
		_ = c.raw.Close()
	}
}

// refusalFor returns what to tell the client, or nil if the connection just broke.
func refusalFor(err error) *pb.Error {
	switch {
	case errors.Is(err, wire.ErrVersion):
		return pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "%v", err)
	case errors.Is(err, wire.ErrGarbled):
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal
}

// WrongCluster is the refusal for a client that expects another cluster.
func WrongCluster(own, expected string) error {
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER,
		"this is cluster %s, and the client expects %q: either this address has a new owner, or that cluster was replaced or restored from a backup. "+
			"A client expects the cluster that DRIFTPROOF_EXPECT_CLUSTER names, or else the one that its key was made for", own, expected)
}

func (c *conn) handshake() error {
	d := c.door
	c.frames.Limit = maxHelloBytes
	t, body, err := c.frames.Next()
	if err != nil {
		return err
	}
	if t != wire.TypeHello {
		return pb.Errorf(pb.Code_CODE_INVALID, "the first frame must be a hello, and this one is of type %d", t)
	}
	var hello pb.Hello
	if err := wire.ParseMessage(body, &hello); err != nil {
		return err
	}
	if id := hello.GetCluster(); id != "" && id != d.cfg.Cluster {
		return WrongCluster(d.cfg.Cluster, id)
	}
	if err := cmp.Or(c.expectFounding(hello.GetFounding()), c.full); err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, time.Duration(helloBeats)*beat)
	defer cancel()
	if c.key, err = d.Authenticate(ctx, hello.GetKey()); err != nil {
		return err
	}
	c.frames.Limit, c.frames.Admit, c.frames.Unasked = maxClientFrame, c.awaitRoom, sampleBytes
	c.isStandby = hello.GetStandby()
	if hello.GetVersion() == 0 {
		c.earlier = new(earlierProducers)
	}
	if err := d.admitKeyed(c); err != nil {
		return err
	}
	d.greet(c)
	return nil
}

func (c *conn) handleFrame(t wire.Type, body []byte) error {
	switch t {
	case wire.TypeAppends:
		return c.onAppends(body)
	case wire.TypeRequest:
		return c.onRequest(body)
	case wire.TypeProbe:
		if c.door.upstream.Carrying() && wire.AsksAboutAppends(body) {
			c.sayReceiving() // or else the client would take the door for stuck, and send its appends again through another
		}
		hasLeader, late := c.door.touch()
		answer := wire.Probed{HasLeader: hasLeader, HoldsAppends: wire.AsksAboutAppends(body) && c.door.bundler.Holds(c)}
		answer.LeaderIsLate = late && wire.AsksAboutAppends(body)
		c.out.Send(wire.TypeProbed, answer.AppendTo)
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "a client cannot send a frame of type %d", t)
}

func (c *conn) onAppends(body []byte) error { return c.take(&c.door.intakes, c, body) }

func (c *conn) take(intakes *sync.Pool, from bundler.Sender, body []byte) error {
	if err := c.door.mayAppend(c.key); err != nil {
		return err
	}
	c.load.taken.Add(uint64(len(body)))
	in := intakes.Get().(*bundler.Intake)
	defer intakes.Put(in)
	err := in.Add(from, body, wire.BindingOf(c.key))
	if c.polled {
		in.Submit()
	} else {
		in.SubmitAndSend()
	}
	return err
}

func (c *conn) onRequest(body []byte) error {
	id, body, err := wire.SplitID(body)
	if err != nil {
		return err
	}
	if c.isStandby {
		if err := c.activate(); err != nil {
			return err
		}
	}
	from := caller{conn: c.raw, call: id}
	if wire.IsWithdrawal(body) {
		c.door.upstream.Queries.Withdraw(from.conn, from.call)
		return nil
	}
	if item, ok := publishIn(body); ok {
		c.onPublish(id, item)
		return nil
	}
	req := new(pb.Request)
	if cost := wire.CodedItemCost(body, req.ProtoReflect().Descriptor()); cost > wire.MaxItemCost {
		c.out.SendCall(wire.TypeReply, id, pb.Failure(wire.TooManyItems(cost, wire.MaxItemCost)))
		return nil
	}
	if err := wire.ParseMessage(body, req); err != nil {
		return err
	}
	if find := req.GetFindInbox(); find != nil {
		c.lookedUp, _ = inbox.ParseID(find.GetProducer()) // the server refuses an id that is not valid
	}
	if wire.AllowsMore(req) {
		c.door.upstream.Queries.Allow(from.conn, from.call, req.GetPushBytes())
		return nil
	}
	paged := req.GetRead() != nil || req.GetFeed() != nil || req.GetClaim() != nil
	unread := &c.door.unread
	counted := !isReading(req) // reads have their own limit, so that they cannot crowd out sessions
	reply := func(response []byte) {
		if counted {
			c.unanswered.Add(-1)
		}
		pushed := wire.PushedOf(response) > 0
		if !pushed && len(response) <= smallPage {
			c.out.SendBytes(wire.TypeReply, id, response)
		} else if !unread.send(c.out, id, response) && pushed {
			c.door.upstream.Queries.EndPush(from.conn, from.call)
		}
	}
	if paged && unread.isShort() {
		req.PageBytes = min(cmp.Or(req.PageBytes, smallPageBytes), smallPageBytes)
	}
	switch {
	case counted && c.unanswered.Add(1) > maxUnanswered && req.GetRenew() == nil:
		reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "a connection can have %d requests unanswered", maxUnanswered))
	case paged && unread.isBehind(c.out):
		reply(behind)
	default:
		c.door.handle(from, c.key, req, c.door.sessions.watch(c, req, c.screenLookUp(req.GetFindInbox(), reply)))
	}
	return nil
}
