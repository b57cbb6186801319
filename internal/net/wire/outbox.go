package wire

import (
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// Outbox queues frames for a connection and writes them in the background, so that a slow peer
// never blocks the sender. Whatever is queued during one write goes out in the next, and an idle
// outbox has no goroutine. It closes the connection when a write fails or the queue passes its limit.
type Outbox struct {
	conn  io.WriteCloser
	now   socket.NowWriter // conn, or nil if it is not one
	limit int
	// inMemory says that a write is only a copy, so that nothing is gained by leaving it to a goroutine.
	inMemory bool
	// shared says that it is one of very many, and so borrows its large buffers.
	shared bool
	drain  func() // o.flush, bound once

	mu           sync.Mutex
	taken        sync.Cond // the queue was handed to a write, or dropped
	queue, spare []byte
	unwritten    []byte // what Flush left over; it goes first, and may lie in spare
	open         int    // where the frame that Extend may still add to starts, or -1
	inWrite      int    // the size of the write that is under way
	lastSize     int    // that of the latest write
	writes       uint64 // rises whenever a write, or a piece of one, begins or ends
	writing      bool
	closing      bool
}

const (
	// Extend starts a new frame past this size, so that the reader can begin its work.
	extendUpTo = 256 << 10
	// Larger buffers are given back after use.
	keepBuffer = 4 << 20
	// A queue of this size borrows room for as much again. Growing by append would make five times a backlog in garbage, each time.
	backlogFrom = 1 << 20
	// A shared outbox writes so much at a time, so that Progress shows a slow reader to be alive.
	writePiece = 128 << 10
)

// NewOutbox returns an Outbox that holds at most about limit bytes.
func NewOutbox(conn io.WriteCloser, limit int) *Outbox {
	o := &Outbox{conn: conn, limit: limit, open: -1}
	o.now, _ = conn.(socket.NowWriter)
	o.inMemory = o.now != nil && socket.IsInMemory(conn)
	o.drain, o.taken.L = o.flush, &o.mu
	return o
}

// NewSharedOutbox is NewOutbox for one of very many connections. It keeps no large buffer between writes.
func NewSharedOutbox(conn io.WriteCloser, limit int) *Outbox {
	o := NewOutbox(conn, limit)
	o.shared = true
	return o
}

// Send queues one frame. The function appends its body, and must not call the outbox.
func (o *Outbox) Send(t Type, body func([]byte) []byte) { o.add(t, 0, body, 0) }

// Extend is Send for the frames that hold repeated items. It adds to the last queued frame if it can.
func (o *Outbox) Extend(t Type, items func([]byte) []byte) { o.add(t, 0, items, extend) }

// Stage is Send, except that the frame may wait for a call of Flush.
func (o *Outbox) Stage(t Type, body func([]byte) []byte) { o.add(t, 0, body, stage) }

// StageMore is Extend, except that the items may wait for a call of Flush.
func (o *Outbox) StageMore(t Type, items func([]byte) []byte) { o.add(t, 0, items, stage|extend) }

// Prefetch has the processor load the memory in which the next small frame will be queued.
func (o *Outbox) Prefetch() {
	o.mu.Lock()
	if room := o.queue[len(o.queue):cap(o.queue)]; len(room) > 0 {
		prefetch.Of(&room[0]).Fetch()
	}
	o.mu.Unlock()
}

// Flush sends what is staged. It never blocks, but writes in the caller's goroutine when the
// connection has room: waking another thread takes longer than the write.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writeNow()
}

func (o *Outbox) writeNow() {
	if o.writing || len(o.queue) == 0 {
		return
	}
	if o.now == nil {
		o.start()
		return
	}
	o.writing = true
	out := o.take()
	o.mu.Unlock()
	n := o.now.WriteNow(out)
	o.mu.Lock()
	if n < len(out) {
		o.unwritten = out[n:]
	} else {
		o.inWrite = 0
	}
	if n == len(out) || !o.borrows(out) { // or another connection might get the buffer before the rest is written
		o.keep(out)
	}
	if o.writing = false; n < len(out) || len(o.queue) > 0 || o.closing {
		o.start()
	}
}

// SendMessage queues a frame whose body is m.
func (o *Outbox) SendMessage(t Type, m proto.Message) {
	o.Send(t, func(b []byte) []byte { return AppendMessage(b, m) })
}

// SendCall queues a frame whose body is a number and m.
func (o *Outbox) SendCall(t Type, id uint64, m proto.Message) {
	o.Send(t, func(b []byte) []byte { return AppendMessage(AppendID(b, id), m) })
}

// SendBytes queues a frame whose body is a number and a copy of data.
func (o *Outbox) SendBytes(t Type, id uint64, data []byte) {
	o.add(t, 8+len(data), func(b []byte) []byte { return append(AppendID(b, id), data...) }, 0)
}

// Queued returns the bytes that wait for the next write.
func (o *Outbox) Queued() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue)
}

// Unwritten is Queued, and all of a write that is unfinished.
func (o *Outbox) Unwritten() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue) + o.inWrite
}

// Progress returns a number that rises while writing gets anywhere, and whether a write is unfinished.
func (o *Outbox) Progress() (writes uint64, busy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writes, o.writing
}

// WaitBelow blocks while at least n bytes are queued.
func (o *Outbox) WaitBelow(n int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queue) >= n {
		o.taken.Wait()
	}
}

// Close closes the connection once what is queued has been written. Later frames are dropped.
func (o *Outbox) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closing = true
	o.start()
}

type addMode uint8

const (
	extend addMode = 1 << iota
	stage
)

// add is given the size of the body if that is known, or else 0.
func (o *Outbox) add(t Type, size int, body func([]byte) []byte, mode addMode) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closing {
		return
	}
	if len(o.queue) > o.limit {
		o.abandon()
		go o.conn.Close() // closing TLS may block, and the reader reports the end
		return
	}
	if likely := max(FrameHeader+size, min(o.lastSize, LargeFrame)); o.shared && len(o.queue) == 0 && likely > ownBuffer {
		o.queue = borrow(likely)
	} else if old, needs := o.queue, len(o.queue)+FrameHeader+size; o.shared && size > 0 && needs > max(cap(old), ownBuffer) {
		if o.queue = append(borrow(max(needs, 2*len(old))), old...); o.borrows(old) {
			giveBack(old)
		}
	} else if !o.shared && len(old) >= backlogFrom && cap(old)-len(old) < backlogFrom {
		o.queue = append(borrow(len(old)+backlogFrom), old...)
		giveBack(old)
	}
	if mode&extend == 0 || o.open < 0 || Type(o.queue[o.open+1]) != t || len(o.queue)-o.open > extendUpTo {
		o.endFrame()
		o.open = len(o.queue)
		o.queue = BeginFrame(o.queue, t)
	}
	o.queue = body(o.queue)
	switch {
	case mode&stage != 0:
	case o.inMemory:
		o.writeNow()
	default:
		o.start()
	}
}

func (o *Outbox) abandon() {
	o.closing, o.queue, o.open = true, nil, -1
	o.taken.Broadcast()
}

func (o *Outbox) endFrame() {
	if o.open >= 0 {
		EndFrame(o.queue[o.open:])
		o.open = -1
	}
}

func (o *Outbox) start() {
	if !o.writing {
		o.writing = true
		go o.drain()
	}
}

// take empties the queue, for a write.
func (o *Outbox) take() []byte {
	o.endFrame()
	o.writes++
	out := o.queue
	o.inWrite, o.lastSize = len(out), len(out)
	o.queue, o.spare = o.spare[:0], nil
	o.taken.Broadcast()
	return out
}

func (o *Outbox) borrows(buffer []byte) bool {
	return cap(buffer) > keepBuffer || o.shared && cap(buffer) > ownBuffer
}

func (o *Outbox) keep(written []byte) {
	if o.borrows(written) {
		giveBack(written)
	} else {
		o.spare = written
	}
}

func (o *Outbox) write(b []byte) {
	size := len(b)
	if o.shared {
		size = writePiece
	}
	for piece := range slices.Chunk(b, size) {
		o.mu.Unlock()
		_, err := o.conn.Write(piece)
		o.mu.Lock()
		if o.writes++; err != nil {
			o.abandon()
			break
		}
	}
	o.inWrite = 0
}

func (o *Outbox) flush() {
	o.mu.Lock()
	if rest := o.unwritten; rest != nil {
		o.unwritten = nil
		o.write(rest)
	}
	for len(o.queue) > 0 {
		out := o.take()
		o.write(out)
		o.keep(out)
	}
	o.writing = false
	closing := o.closing
	o.mu.Unlock()
	if closing {
		_ = o.conn.Close()
	}
}
