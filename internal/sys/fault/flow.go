package fault

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// flow is one direction of a connection.
type flow struct {
	turn sync.Mutex // held for a whole Read or Write

	mu       sync.Mutex
	queue    []packet
	queued   int // bytes
	deadline time.Time
	broken   error // why a queued write failed
	// pumping is set while a goroutine moves bytes between the queue and the socket. Nobody else may
	// then use that direction of the socket, and it has no deadline.
	pumping           bool
	setSocketDeadline func(time.Time) error

	added, taken wake.Bell // wake the flow's one consumer and its one producer
}

// packet is some bytes or, last of all, the end of the stream.
type packet struct {
	due  clock.Instant
	data []byte
	end  error
}

const (
	// window stands for the socket buffers: once that much is overdue, the producer must wait.
	window = 4 << 20
	// maxInFlight bounds what is queued and not yet due.
	maxInFlight = 256 << 20
	forever     = time.Duration(1<<63 - 1)
)

// longAgo is a deadline that ends a call at once.
var longAgo = time.Unix(1, 0)

func (f *flow) init(setSocketDeadline func(time.Time) error) {
	f.setSocketDeadline, f.added, f.taken = setSocketDeadline, wake.NewBell(), wake.NewBell()
}

func (f *flow) setPumping(on bool) {
	f.pumping = on
	deadline := f.deadline
	if on {
		deadline = time.Time{}
	}
	_ = f.setSocketDeadline(deadline) // fails only on a closed socket, which the next call reports
}

func (f *flow) put(data []byte, end error, delay time.Duration) {
	due := trueClock.Now().Add(delay)
	if len(data) > 0 {
		f.queue, f.queued = append(f.queue, packet{due: due, data: data}), f.queued+len(data)
	}
	if end != nil {
		f.queue = append(f.queue, packet{due: due, end: end})
	}
	f.added.Ring()
}

// take removes up to n bytes from the first packet. The end of the stream stays queued.
func (f *flow) take(n int) ([]byte, error) {
	first := &f.queue[0]
	if first.end != nil {
		return nil, first.end
	}
	data := first.data[:min(n, len(first.data))]
	f.queued -= len(data)
	if first.data = first.data[len(data):]; len(first.data) == 0 {
		first.data, f.queue = nil, f.queue[1:]
	}
	f.taken.Ring()
	return data, nil
}

func (f *flow) ended() bool { return len(f.queue) > 0 && f.queue[len(f.queue)-1].end != nil }

func (f *flow) full() bool {
	return f.queued >= maxInFlight || f.queued >= window && f.queue[0].due <= trueClock.Now()
}

// wait unlocks the flow until it is woken, the timeout passes, or a channel is closed.
func (f *flow) wait(bell wake.Bell, timeout time.Duration, healed, closed <-chan struct{}) {
	f.mu.Unlock()
	defer f.mu.Lock()
	if timeout != forever {
		defer trueClock.AfterFunc(timeout, bell.Ring).Stop()
	}
	select {
	case <-bell:
	case <-healed:
	case <-closed:
	}
}

func until(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return forever
	}
	return deadline.Sub(trueClock.Wall())
}
