package priority

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// journal/pacing-background-work.md has the figures behind these.
const (
	// A job offers its core to other threads after so many bytes, which take about 50 µs. The kernel would let it run for 3 ms.
	coreBytes = 32 << 10
	// It offers its processor to other goroutines after so many. Go's scheduler would let it run for 10 ms.
	processorBytes = 256 << 10

	// pieceBytes is the most that it writes at once, and so the most that a sync of the log can find ahead of it.
	pieceBytes = 256 << 10
	// It keeps the disk busy for at most one part in so many of the time, and gives its core away for no more than the other parts.
	parts = 4
	// A call that took longer than this met a stall, which is not the job's doing.
	longestCall = 5 * time.Millisecond
	// A sleep may overrun by about this much, which later rests make up for.
	overrun = time.Millisecond
)

// Pacer makes one background job give way to appends, for as long as the job can afford that. It is safe for concurrent use.
//
// The job keeps its thread's usual priority, since a starved thread would hold up the garbage collector, and so the whole process.
// Its rests go by the machine's own clock, because they decide nothing, and must end even while an injected clock stands still.
type Pacer struct {
	urgent func() bool
	// hurried is what urgent said last.
	hurried atomic.Bool
	worked  atomic.Int64
	// These are the clock.Instants from which the job uses the disk, and offers its core, again.
	diskFrom, yieldFrom atomic.Int64
}

// NewPacer returns the Pacer of one job. While urgent says so, the job takes no rests and competes for cores as an equal.
// That must be the case before it has fallen too far behind. With nil it never is.
func NewPacer(urgent func() bool) *Pacer {
	p := &Pacer{urgent: urgent}
	p.diskFrom.Store(int64(clock.System{}.Now()))
	p.yieldFrom.Store(p.diskFrom.Load())
	p.ask()
	return p
}

type contextKey struct{}

// Background returns the context of a job that has a Pacer of its own.
func Background(ctx context.Context, urgent func() bool) context.Context {
	return context.WithValue(ctx, contextKey{}, NewPacer(urgent))
}

// PacerOf returns a job's Pacer. Work that is not in the Background is urgent.
func PacerOf(ctx context.Context) *Pacer {
	if p, ok := ctx.Value(contextKey{}).(*Pacer); ok {
		return p
	}
	return NewPacer(func() bool { return true })
}

func (p *Pacer) ask() (urgent bool) {
	urgent = p.urgent != nil && p.urgent()
	p.hurried.Store(urgent)
	return urgent
}

// Worked notes that the job has gone through some more bytes, and lets others run if it is time. Call it at least
// every 32 KiB, with no lock held.
func (p *Pacer) Worked(bytes int) {
	now := p.worked.Add(int64(bytes))
	before := now - int64(bytes)
	if now/processorBytes != before/processorBytes {
		p.ask()
		runtime.Gosched()
	}
	if now/coreBytes != before/coreBytes && !p.hurried.Load() {
		p.yield(yieldCore)
	}
}

// Bytes returns how many the job has gone through.
func (p *Pacer) Bytes() int64 { return p.worked.Load() }

// yield skips the offers that would leave the job less than its part of the time. Beside a thread that never sleeps, each would cost it a whole turn.
func (p *Pacer) yield(offer func()) {
	var clk clock.System
	if began := clk.Now(); began >= clock.Instant(p.yieldFrom.Load()) {
		offer()
		back := clk.Now()
		p.yieldFrom.Store(int64(back.Add(back.Sub(began) / (parts - 1))))
	}
}

// UseDisk makes a short call that waits for the disk, once the job has left the disk alone for long enough.
// Its other work counts as rest.
func (p *Pacer) UseDisk(call func()) {
	if p.ask() {
		call()
		return
	}
	var clk clock.System
	from := clock.Instant(p.diskFrom.Load())
	if rest := from.Sub(clk.Now()); rest > 0 {
		_ = clock.Sleep(context.Background(), clk, rest) // it is too short to need cancelling
	}
	began := clk.Now()
	call()
	p.diskFrom.Store(int64(max(from, began.Add(-overrun)).Add(parts * min(clk.Now().Sub(began), longestCall))))
}

// Writer paces the writes to dst, which should wait for the device, as a disk.Writer does.
func (p *Pacer) Writer(dst io.Writer) io.Writer { return pacedWriter{p, dst} }

type pacedWriter struct {
	*Pacer
	dst io.Writer
}

func (w pacedWriter) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, pieceBytes) {
		var n int
		w.UseDisk(func() { n, err = w.dst.Write(piece) })
		if written += n; err != nil {
			break
		}
		w.Worked(min(n, coreBytes)) // copying is quick
	}
	return written, err
}
