// Package past makes up the history of an old cluster. It has as many runs, objects and indexes as a real one, but each is small.
//
// This file says which events there were, and checks answers against that. Only layout.go knows how the product stores them.
package past

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A subject is a parcel. It is scanned once at each of some depots, which have a stream each. One more stream has events with no subject.
const (
	depots  = 8
	streams = depots + 1
	// journey is the time from a parcel's first scan to its last, unless that is over half of the past.
	journey = 72 * time.Hour
)

func streamName(stream int) string { return fmt.Sprint("past/", stream) }

// Past is a row of equal periods. At the end of each, every depot scans one parcel.
type Past struct {
	history scenario.Storage
	periods int
	// level is that of the runs.
	level uint8
	// hop is the number of periods between two scans of a parcel.
	hop int
}

// New returns the past of a scenario that has one.
func New(s *scenario.Scenario) *Past {
	age := s.History.Past.Duration
	level, seconds := shapeOf(s)
	periods := int(min(max(math.Round(age.Seconds()/seconds), 1), math.MaxInt32))
	return &Past{s.History, periods, level, int(float64(periods) * min(journey.Seconds()/age.Seconds(), 0.5) / (depots - 1))}
}

// at returns the service time after so many periods.
func (p *Past) at(periods int) time.Duration {
	return time.Duration(float64(p.history.Past.Duration) * float64(periods) / float64(p.periods))
}

// Parcels counts those that have a scan. They are numbered from 0, oldest first. Some began before the past, and some are still under way.
func (p *Past) Parcels() int { return p.periods + (depots-1)*p.hop }

// Subject returns a parcel's.
func Subject(parcel int) string { return fmt.Sprintf("HL%010d", parcel) }

// parcelAt returns what a depot scanned in a period.
func (p *Past) parcelAt(depot, period int) int { return period + (depots-1-depot)*p.hop }

func scan(parcel, depot int) []byte {
	return fmt.Appendf(nil, `{"parcel":%d,"depot":%d}`, parcel, depot)
}

// Check says why some events are not all those of a parcel. The cluster has counted at most elapsed since the past ended,
// and only a scan that was then old enough for the age rule may be missing.
func (p *Past) Check(parcel int, events []driftproof.Event, elapsed time.Duration) error {
	byStream := map[string]driftproof.Event{}
	for _, e := range events {
		if _, twice := byStream[e.Shard]; twice {
			return fmt.Errorf("it has a second event of %s, with number %d", e.Shard, e.Seq)
		}
		byStream[e.Shard] = e
	}
	for depot := range depots {
		name, period := streamName(depot), parcel-p.parcelAt(depot, 0)
		if period < 0 || period >= p.periods {
			continue
		}
		rule, age := p.history.Retention.Duration, p.at(p.periods)-p.at(period+1)+elapsed
		switch e, found := byStream[name]; {
		case !found && (rule == 0 || age < rule):
			return fmt.Errorf("it lacks number %d of %s", period+1, name)
		case found && (e.Seq != driftproof.Seq(period+1) || e.Subject != Subject(parcel) || !bytes.Equal(e.Data, scan(parcel, depot))):
			return fmt.Errorf("in place of number %d of %s it has number %d, about %q: %.60q", period+1, name, e.Seq, e.Subject, e.Data)
		}
		delete(byStream, name)
	}
	for name, e := range byStream {
		return fmt.Errorf("it has number %d of %s, which is not about it", e.Seq, name)
	}
	return nil
}
