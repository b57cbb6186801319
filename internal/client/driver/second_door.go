package driver

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client whose datagrams pass keeps no standby, since they can change doors with no handshake. But a firewall may let them reach only
// its own door, and a crowd that learns that when the door dies must all dial at once. So each of a crowd sends an empty renewal to
// other doors until one answers, and keeps a standby if the first does not.
const (
	askSecondDoorEvery = time.Second
	mostQuestions      = 4
)

type secondDoor struct {
	answered bool
	asked    int
	askAt    clock.Instant
}

// isInDoubt reports whether a question has had its time, and none has been answered.
func (s *secondDoor) isInDoubt() bool { return s.asked > 1 && !s.answered }

func (o *Doors) askSecondDoor() {
	s, c := &o.second, o.judge
	if s.answered || s.asked == mostQuestions || !c.InCrowd() || !c.PathWorks() || o.core.Now() < s.askAt {
		return
	}
	if s.askAt = o.core.Now().Add(askSecondDoorEvery); c.Delay() >= askSecondDoorEvery/2 { // a full door may drop it
		return
	}
	servers, gateways := o.finder.Known()
	others := slices.DeleteFunc(slices.Concat(gateways[:min(len(gateways), mostQuestions-1)], servers), func(addr string) bool { return addr == o.host.PathDoor() })
	if r := o.core.EmptyRenewal(); r != nil && len(others) > 0 {
		o.host.RenewAt(others[s.asked%len(others)], r)
		s.asked++
	}
}

// SecondDoorAnswered follows DoorHost.RenewAt.
func (o *Doors) SecondDoorAnswered() { o.second.answered = true }
