package clock

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A control file holds one straight line from true time to a process's time. Every change starts
// a new line where the old one stands, so a clock jumps only when it is told to. The file is mapped
// into both processes: reading it takes no system call, and a change needs no help from the process,
// which may be stopped, or not yet started.
//
// A sequence lock guards the line. A reader takes its true time inside the lock, and so does a
// writer. No reader can thus follow the old line past the point where the new one starts, which
// would make a mere change of rate look like a step back.
type controlFile struct {
	magic atomic.Uint32
	// version is odd during a change.
	version atomic.Uint32
	// changing is the true time at which the last change began.
	changing atomic.Int64

	anchor, value, offset atomic.Int64
	rate                  atomic.Uint64
	frozen                atomic.Bool
}

const (
	controlMagic = 'D' | 'P'<<8 | 'C'<<16 | 1<<24 // the last byte is the format version
	controlSize  = int(unsafe.Sizeof(controlFile{}))
	// A change that takes this long was left half done by a process that died.
	abandonedAfter = time.Second
)

// Setting is how a shimmed clock differs from the true one.
type Setting struct {
	// Skew is how far all its clocks are ahead, from steps, drift and freezes so far.
	Skew time.Duration
	// Offset is how far its wall clock is ahead on top of that.
	Offset time.Duration
	// Rate is its rate error: 0.01 runs 1% fast.
	Rate   float64
	Frozen bool
}

// line says that the clock read value at the true time anchor.
type line struct {
	anchor, value Instant
	offset        time.Duration
	rate          float64
	frozen        bool
}

func (l line) speed() float64 {
	if l.frozen {
		return 0
	}
	return 1 + l.rate
}

func (l line) at(t Instant) Instant {
	d := t.Sub(l.anchor)
	if d < 0 && d > -time.Second {
		d = 0 // the reader's estimate of true time lags the writer's a little
	}
	return l.value.Add(time.Duration(float64(d) * l.speed()))
}

func (f *controlFile) line() line {
	return line{
		anchor: Instant(f.anchor.Load()), value: Instant(f.value.Load()), offset: time.Duration(f.offset.Load()),
		rate: math.Float64frombits(f.rate.Load()), frozen: f.frozen.Load(),
	}
}

func (f *controlFile) busy(version uint32, now Instant) bool {
	return version%2 == 1 && now.Sub(Instant(f.changing.Load())).Abs() < abandonedAfter
}

// read returns the line, and a reading of trueTime at which it was in force.
func (f *controlFile) read(trueTime func() Instant) (line, Instant) {
	for {
		version := f.version.Load()
		l, now := f.line(), trueTime()
		if f.version.Load() == version && !f.busy(version, now) {
			return l, now
		}
		runtime.Gosched()
	}
}

func (f *controlFile) change(edit func(*line)) {
	for {
		version, now := f.version.Load(), System{}.Boot()
		if !f.busy(version, now) {
			f.changing.Store(int64(now))
			if f.version.CompareAndSwap(version, (version+1)|1) {
				break
			}
		}
		runtime.Gosched()
	}
	l, now := f.line(), System{}.Boot()
	l.anchor, l.value = now, l.at(now)
	edit(&l)
	f.anchor.Store(int64(l.anchor))
	f.value.Store(int64(l.value))
	f.offset.Store(int64(l.offset))
	f.rate.Store(math.Float64bits(l.rate))
	f.frozen.Store(l.frozen)
	f.version.Add(1)
	announceChange(&f.version)
}

// Control sets the clocks of the processes whose DRIFTPROOF_CLOCK names its file. It is safe for
// concurrent use, also by several processes, and holds no file descriptor.
type Control struct {
	file   *controlFile
	mapped []byte
}

// CreateControl opens the control file at path. If there is none, it makes one that tells true time.
func CreateControl(path string) (*Control, error) { return mapControl(path, os.O_CREATE) }

func mapControl(path string, create int) (*Control, error) {
	f, err := os.OpenFile(path, os.O_RDWR|create, 0o644)
	if errors.Is(err, fs.ErrNotExist) && create == 0 {
		return nil, fmt.Errorf("%w; make it with `driftproof clock %s`", err, path)
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	foreign := fmt.Errorf("%s is not a clock control file of this version of Driftproof", path)
	fresh := info.Size() == 0 && create != 0
	if fresh {
		if _, err := f.Write(make([]byte, controlSize)); err != nil {
			return nil, err
		}
	} else if info.Size() != int64(controlSize) {
		return nil, foreign
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, controlSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	c := &Control{file: (*controlFile)(unsafe.Pointer(&mapped[0])), mapped: mapped}
	if fresh {
		c.Reset()
		c.file.magic.Store(controlMagic)
	}
	if c.file.magic.Load() != controlMagic {
		return nil, errors.Join(foreign, c.Close())
	}
	return c, nil
}

// SetOffset puts the wall clock d ahead of the other clocks, replacing earlier offsets and wall steps.
func (c *Control) SetOffset(d time.Duration) { c.file.change(func(l *line) { l.offset = d }) }

// SetRate sets the rate error of all clocks from now on: 0 is true, -0.01 runs 1% slow, and -1 stands still.
func (c *Control) SetRate(rate float64) { c.file.change(func(l *line) { l.rate = max(rate, -1) }) }

// Step makes the wall clock jump, and with both the monotonic and boot clocks too.
func (c *Control) Step(by time.Duration, both bool) {
	c.file.change(func(l *line) {
		if both {
			l.value = l.value.Add(by)
		} else {
			l.offset += by
		}
	})
}

// Freeze stops all clocks and timers.
func (c *Control) Freeze() { c.file.change(func(l *line) { l.frozen = true }) }

// Thaw lets frozen clocks go on from where they stopped.
func (c *Control) Thaw() { c.file.change(func(l *line) { l.frozen = false }) }

// Reset makes all clocks jump to true time and keep it.
func (c *Control) Reset() {
	c.file.change(func(l *line) { *l = line{anchor: l.anchor, value: l.anchor} })
}

// Setting returns how the clocks stand now.
func (c *Control) Setting() Setting {
	l, now := c.file.read(System{}.Boot)
	return Setting{Skew: l.at(now).Sub(now), Offset: l.offset, Rate: l.rate, Frozen: l.frozen}
}

// Close releases the Control, which must not be used again. The file and its setting stay.
func (c *Control) Close() error { return unix.Munmap(c.mapped) }
