package main

import (
	"cmp"
	"fmt"
)

// A stretch is those of a producer's events from First through Last that have one subject.
type stretch struct{ First, Last uint64 }

// checkInbox requires of each read of a subject that it has each producer's events of that subject once and in order, from
// the first through the last that was confirmed before the read began.
func (c *checker) checkInbox() {
	confirmed := timelines{}
	for _, e := range c.entries[kindPublished] {
		confirmed.add(e.Producer, e.Seq, e)
	}
	confirmed.seal()
	for _, e := range c.entries[kindFound] {
		first := cmp.Or(e.Seq, subjects)
		for producer, found := range e.Found {
			c.require("inbox-once", len(found) == 1 && found[0].First == first, func() string {
				return fmt.Sprintf("of the events of %s with the subject %d, %s got %v", producer, e.Seq, e.Who, found)
			})
		}
		for producer := range confirmed {
			lacks, known := first, confirmed.before(producer, e.Began-c.skew)
			if found := e.Found[producer]; len(found) > 0 {
				lacks = found[len(found)-1].Last + subjects
			}
			c.require("inbox-durable", lacks >= known.value, func() string {
				return fmt.Sprintf("%s did not get event %d of %s, after all below %d were confirmed", e.Who, lacks, producer, known.value)
			})
		}
	}
}
