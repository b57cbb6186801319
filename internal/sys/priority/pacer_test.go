package priority

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// slowDisk takes the same time for each write, and has room for so many bytes.
type slowDisk struct {
	bytes.Buffer
	each, busy    time.Duration
	room, largest int
}

func (d *slowDisk) Write(b []byte) (int, error) {
	time.Sleep(d.each)
	d.busy, d.largest = d.busy+d.each, max(d.largest, len(b))
	n, _ := d.Buffer.Write(b[:min(len(b), d.room-d.Len())])
	if n < len(b) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestAJobsShareOfTheDisk(t *testing.T) {
	const pieces = 20
	data, _ := io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), pieces*pieceBytes))
	for name, c := range map[string]struct {
		each        time.Duration
		urgentAfter int // pieces
		least, most float64
	}{
		"a job that keeps up takes a quarter": {time.Millisecond, pieces, 0.25, 0.27},
		"an urgent one takes all":             {time.Millisecond, 0, 1, 1},
		"one that becomes urgent speeds up":   {time.Millisecond, pieces / 2, 0.40, 0.43},
		"a stall earns no rest":               {time.Second, pieces, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, began := &slowDisk{each: c.each, room: len(data)}, time.Now()
				n, err := NewPacer(func() bool { return d.Len() >= c.urgentAfter*pieceBytes }).Writer(d).Write(data)
				if n != len(data) || err != nil || !bytes.Equal(d.Bytes(), data) || d.largest > pieceBytes {
					t.Fatalf("it wrote %d bytes, up to %d at once: %v", n, d.largest, err)
				}
				if share := float64(d.busy) / float64(time.Since(began)); share < c.least || share > c.most {
					t.Errorf("it kept the disk busy for %.3f of the time", share)
				}
			})
		})
	}
}

func TestOtherWorkCountsAsRestAndEarnsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(nil)
		use := func(times int) time.Duration {
			began := time.Now()
			for range times {
				p.UseDisk(func() { time.Sleep(time.Millisecond) })
			}
			return time.Since(began)
		}
		use(1)
		time.Sleep(time.Minute)
		if first, next := use(1), use(10); first != time.Millisecond || next != 10*parts*time.Millisecond-overrun {
			t.Errorf("after a long pause one call took %v, and ten more %v", first, next)
		}
	})
}

func TestAPacedWriteStopsAtAFailure(t *testing.T) {
	d := &slowDisk{room: pieceBytes + 7}
	if n, err := PacerOf(t.Context()).Writer(d).Write(make([]byte, 3*pieceBytes)); n != d.room || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it wrote %d bytes: %v", n, err)
	}
}

func TestAJobBesideABusyThreadKeepsAQuarterOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, piece, turn = 1000, 50 * time.Microsecond, 3 * time.Millisecond
		p, began := NewPacer(nil), time.Now()
		for range pieces {
			p.yield(func() { time.Sleep(turn) })
			time.Sleep(piece)
		}
		if took := time.Since(began); took != parts*pieces*piece {
			t.Errorf("%v of work took %v", pieces*piece, took)
		}
	})
}
