package chooser

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Whatever a client does because an answer is late is paid from one allowance, and each prompt answer adds one to it. So a
// calm client deals with a fault at once, and an overloaded fleet soon has nothing left to make things worse with.
const (
	fullAllowance = 12
	// A probe or another copy of a request costs one. A path or a connection costs more.
	packetCost, doorCost = 1, 2
	// An answer is prompt if it takes no more than this beyond the quickest.
	promptly = 100 * time.Millisecond
	// A client that cannot pay still asks each kind of question once in this time and two delays.
	trickle = 800 * time.Millisecond
	// A crowd's questions must be a small part of its work. So there all but enough for one fault fades by one in this time, and a
	// slow answer takes one for each ProbeTimeout.
	oneFault, fadesEvery = 3*packetCost + doorCost, 250 * time.Millisecond
)

type allowance struct {
	spent uint8
	// prompt says that the latest answer was.
	prompt                    bool
	fadedAt, slowAt, dialedAt clock.Instant
}

func (c *Chooser) canPay(cost uint8) bool { return c.allowance.spent+cost <= fullAllowance }

func (c *Chooser) pay(cost uint8) { c.allowance.spent = min(c.allowance.spent+cost, fullAllowance) }

func (c *Chooser) earn(sentAt clock.Instant) {
	a, took := &c.allowance, c.now.Sub(sentAt)
	if faded := c.now.Sub(a.fadedAt) / fadesEvery; faded > 0 {
		if a.fadedAt = c.now; c.inCrowd {
			a.spent = max(a.spent, uint8(min(time.Duration(a.spent)+faded, fullAllowance-oneFault+1)))
		}
	}
	if a.prompt = took < c.delay.distance+promptly; a.prompt {
		a.spent = max(a.spent, 1) - 1
	} else if c.inCrowd && sentAt >= max(a.slowAt, c.delay.outageAt) { // one delay holds up many
		a.slowAt = c.now
		c.pay(uint8(min((took-c.delay.distance)/ProbeTimeout, fullAllowance)))
	}
}

// AnsweredElsewhere takes another door's answer to what was sent at that time.
func (c *Chooser) AnsweredElsewhere(sentAt clock.Instant) {
	c.opening.heardAt, c.opening.packetAt, c.delay.starved = c.now, c.now, false
	c.earn(sentAt)
}

// affordAt returns when a question that is due may be asked. since is when the wait began, or the last such question went.
func (c *Chooser) affordAt(due, since clock.Instant, cost uint8) clock.Instant {
	if c.canPay(cost) {
		return due
	}
	return max(due, since.Add(c.trickle()))
}

// trickle leaves a session the time for a few questions.
func (c *Chooser) trickle() time.Duration {
	if lease := c.expiry.lease; lease > 0 {
		return min(c.Stretch(trickle), lease/4)
	}
	return c.Stretch(trickle)
}

// CanResend reports whether the allowance covers another copy of a request, and still has enough left for a fault.
func (c *Chooser) CanResend() bool { return c.canPay(packetCost + oneFault) }

// IsThrifty reports whether the client is in a crowd, and has little to spare.
func (c *Chooser) IsThrifty() bool { return c.inCrowd && !c.CanResend() }

// thriftily doubles a pause for a client in a crowd that has little to spare.
func (c *Chooser) thriftily(pause time.Duration) time.Duration {
	if c.IsThrifty() {
		return 2 * pause
	}
	return pause
}

// Resent pays for one.
func (c *Chooser) Resent() { c.pay(packetCost) }

// DialIn returns how long the client must wait before it dials, or before it asks again. A dial that can wait does so while answers
// are very slow, and in a crowd until it would leave something for a fault.
func (c *Chooser) DialIn(canWait bool) time.Duration {
	switch {
	case canWait && (c.inCrowd && !c.canPay(2*doorCost) || !c.allowance.prompt && c.delay.is > trickle):
		return c.trickle()
	case c.IsExpiring() && !c.inCrowd && !canWait: // it has to try each server within its lease
		return 0
	}
	return c.affordAt(c.now, c.allowance.dialedAt, doorCost).Sub(c.now)
}

// Dialed pays for a dial.
func (c *Chooser) Dialed() {
	c.pay(doorCost)
	c.allowance.dialedAt = c.now
}
