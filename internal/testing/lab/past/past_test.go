package past

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func harborline(age time.Duration) *Past {
	return New(&scenario.Scenario{
		History: scenario.Storage{Past: scenario.Duration{Duration: age}, PastRate: 500_000, Retention: scenario.Duration{Duration: age}},
		Traffic: scenario.Traffic{Group: 1, Payload: scenario.Payload{Median: 200, P99: 600}},
	})
}

func TestOnlyAParcelsOwnScansPass(t *testing.T) {
	p := harborline(24 * time.Hour)
	scansOf := func(parcel int) (events []driftproof.Event) {
		for period := range p.periods {
			for depot := range depots {
				if p.parcelAt(depot, period) == parcel {
					events = append(events, driftproof.Event{Shard: streamName(depot), Seq: driftproof.Seq(period + 1), Subject: Subject(parcel), Data: scan(parcel, depot)})
				}
			}
		}
		return events
	}
	middle := p.Parcels() / 2
	for parcel, want := range map[int]int{0: 1, middle: depots, p.Parcels() - 1: 1} {
		if events := scansOf(parcel); len(events) != want || p.Check(parcel, events, 0) != nil {
			t.Errorf("parcel %d has %d scans: %v", parcel, len(events), p.Check(parcel, events, 0))
		}
	}
	if p.Check(0, nil, p.at(1)-time.Second) == nil || p.Check(0, nil, p.at(1)) != nil {
		t.Error("the oldest scan may be missing once it is as old as the rule, and no sooner")
	}
	changed := func(change func(*driftproof.Event)) []driftproof.Event {
		events := scansOf(middle)
		change(&events[3])
		return events
	}
	for mistake, events := range map[string][]driftproof.Event{
		"a missing scan":  scansOf(middle)[1:],
		"a repeated scan": slices.Concat(scansOf(middle), scansOf(middle)[:1]),
		"another stream":  append(scansOf(middle), driftproof.Event{Shard: "other"}),
		"another number":  changed(func(e *driftproof.Event) { e.Seq++ }),
		"another subject": changed(func(e *driftproof.Event) { e.Subject = Subject(0) }),
		"other bytes":     changed(func(e *driftproof.Event) { e.Data = nil }),
	} {
		if p.Check(middle, events, time.Minute) == nil {
			t.Errorf("%s passed", mistake)
		}
	}
}
