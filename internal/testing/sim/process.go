package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// process is a program on a machine of its own, with that machine's clock.
type process struct {
	w    *world
	name string

	up          bool
	life        int // counts its starts and stops
	pausedUntil time.Duration
	// Until these times it hears nothing, and nothing that it sends leaves, whatever the partition.
	deafUntil, muteUntil time.Duration

	// The clock read origin at the true time since, and has run at rate from then.
	origin clock.Instant
	since  time.Duration
	rate   float64

	alarm   int           // counts calls of wakeAt that scheduled something
	alarmAt time.Duration // true time of the latest; in the past if it has rung
}

func (w *world) newProcess(name string) process {
	return process{w: w, name: name, origin: clock.Instant(w.between(0, 1000*time.Hour)), since: w.now, rate: 1}
}

func (p *process) String() string { return p.name }

func (p *process) clock() clock.Instant {
	return p.origin.Add(time.Duration(float64(p.w.now-p.since) * p.rate))
}

func (p *process) setRate(rate float64) { p.origin, p.since, p.rate = p.clock(), p.w.now, rate }

func (p *process) stepClock(by time.Duration) { p.origin = p.origin.Add(by) }

func (p *process) setUp(up bool) {
	p.up, p.pausedUntil, p.alarmAt = up, 0, 0
	p.life++
}

func (p *process) pause(d time.Duration) { p.pausedUntil = max(p.pausedUntil, p.w.now+d) }

// after runs do in this process once d of true time has passed and any pause is over, unless it has stopped by then.
func (p *process) after(d time.Duration, do func()) {
	life := p.life
	p.w.after(d, func() {
		if p.life == life {
			p.do(do)
		}
	})
}

// do runs f now, or after the pause.
func (p *process) do(f func()) {
	switch {
	case !p.up:
	case p.w.now < p.pausedUntil:
		// What piled up is taken in a random order, as by goroutines that wake together.
		p.after(p.pausedUntil-p.w.now+p.w.between(0, 50*time.Microsecond), f)
	default:
		f()
	}
}

// longestSleep bounds how late a timer is after its clock has changed.
const longestSleep = 200 * time.Millisecond

// wakeAt calls wake when the clock reads at, or earlier. It replaces the last call.
func (p *process) wakeAt(at clock.Instant, wake func()) {
	d := longestSleep
	if left := float64(at.Sub(p.clock())); left <= 0 {
		d = time.Microsecond
	} else if left < p.rate*float64(d) {
		d = time.Duration(left/p.rate) + time.Microsecond
	}
	if p.w.now < p.alarmAt && p.alarmAt <= p.w.now+d {
		return
	}
	p.alarm++
	p.alarmAt = p.w.now + d
	alarm := p.alarm
	p.after(d, func() {
		if p.alarm == alarm {
			wake()
		}
	})
}
