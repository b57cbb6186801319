//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
)

// A stretch is those of a producer's events from First through Last that have one subject, or a copy's events that come from those numbers.
type stretch struct{ First, Last uint64 }

// join adds a number to the last stretch if it is a step past that.
func join(had []stretch, n, step uint64) []stretch {
	if len(had) > 0 && had[len(had)-1].Last+step == n {
		had[len(had)-1].Last = n
		return had
	}
	return append(had, stretch{n, n})
}

// checkInbox requires of each read of a subject that it has each producer's events of that subject once and in order, from
// the first through the last that was confirmed before the read began.
func (c *checker) checkInbox() {
	confirmed := map[string]timelines{}
	for _, e := range c.entries[kindPublished] {
		if confirmed[e.Shard] == nil {
			confirmed[e.Shard] = timelines{}
		}
		confirmed[e.Shard].add(e.Producer, e.Seq, e)
	}
	for _, producers := range confirmed {
		producers.seal()
	}
	for _, e := range c.entries[kindFound] {
		first := cmp.Or(e.Seq, subjects)
		for producer, found := range e.Found {
			c.require("inbox-once", len(found) == 1 && found[0].First == first, func() string {
				return fmt.Sprintf("of the events of %s with the subject %d, %s got %v", producer, e.Seq, e.Who, found)
			})
		}
		for producer := range confirmed[e.Shard] {
			lacks, known := first, confirmed[e.Shard].before(producer, e.Began-c.skew)
			if found := e.Found[producer]; len(found) > 0 {
				lacks = found[len(found)-1].Last + subjects
			}
			c.require("inbox-durable", lacks >= known.value, func() string {
				return fmt.Sprintf("%s did not get event %d of %s, after all below %d were confirmed", e.Who, lacks, producer, known.value)
			})
		}
	}
}

// checkCopies requires each copy of a relay's partition to have every event once and in order. Partitions that their limit has trimmed are counted.
func (c *checker) checkCopies() {
	for _, e := range c.entries[kindCopied] {
		whole := slices.Equal(e.Copied, []stretch{{1, e.Seq - 1}}) || e.Seq == 1 && e.Copied == nil
		c.require("relay", whole, func() string { return fmt.Sprintf("%v, but its copy has the events %v", e, e.Copied) })
		if e.Count > 0 {
			c.cases["relay-trimmed"]++
		}
	}
}
