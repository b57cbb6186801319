//go:build linux

package main

import (
	"fmt"
	"strconv"
	"strings"
)

// checkStreams judges what was stored: whole batches that somebody sent, once each, with no gap.
func (c *checker) checkStreams() {
	for shard, spans := range c.streams {
		last := span{Seq: 1}
		for _, s := range spans {
			send := c.sends[s.Batch]
			describe := func() string { return fmt.Sprintf("%s holds %+v after %+v, sent as %v", shard, s, last, send) }
			_, twice := c.places[s.Batch]
			c.places[s.Batch] = s
			c.require("once", !twice, describe)
			c.require("gapless", s.Seq == last.Seq+last.Count, describe)
			c.require("fence", s.Token >= last.Token, describe)
			c.require("genuine", send != nil && send.Shard == shard && (send.Token == 0 || send.Token == s.Token) &&
				(send.Seq == 0 || send.Seq == s.Seq), describe)
			if send != nil {
				c.require("atomic", s.Index == 0 && s.Count == send.Count, describe)
				c.requireCursor(send, s.Seq+s.Count)
			}
			last = s
		}
	}
}

// requireCursor holds a pool's stream to its source: item n must be event n.
func (c *checker) requireCursor(e *entry, next uint64) {
	if strings.HasPrefix(e.Shard, poolName) {
		position, _ := strconv.ParseUint(e.Cursor, 10, 64)
		c.require("cursor", position+1 == next, func() string { return fmt.Sprintf("%v, but the next number is %d", e, next) })
	}
}

// checkOutcomes compares what writers were told with what was stored.
func (c *checker) checkOutcomes() {
	stopped := map[string]bool{}
	for _, e := range c.entries[kindStop] {
		stopped[e.Who] = true
	}
	// A worker that is told to end may give up after a lease in which it cannot reach the cluster. Half
	// of that is demanded, since the two times are noted beside Work. Once all is calm, none may give up.
	gaveUp := map[string]int64{}
	for _, e := range c.entries[kindGaveUp] {
		calm, waited := c.entries[kindCalm], e.At-e.Began >= int64(e.Lease/2) || c.outsideBound(e)
		c.require("answered", waited && (len(calm) == 0 || e.Began < calm[0].At), e.String)
		gaveUp[e.Who] = e.Began
	}
	for _, send := range c.entries[kindSend] {
		result := c.results[send.Batch]
		place, found := c.places[send.Batch]
		describe := func() string { return fmt.Sprintf("%v got %v, and is stored as %+v", send, result, place) }
		if result == nil {
			c.require("answered", !stopped[send.Who], describe)
			continue
		}
		since, ending := gaveUp[send.Who]
		c.require("answered", result.Outcome != unknown || ending && result.At > since, describe)
		switch result.Outcome {
		case stored:
			seq := result.Seq
			if send.Whole != "" {
				seq = place.Seq // a block's holder is not told the numbers
			}
			c.require("durable", found && place.Seq == seq, describe)
			c.confirmed.add(send.Shard, seq+send.Count, result)
		case notStored:
			c.require("not-stored", !found, describe)
		}
	}
	c.confirmed.seal()
}

// checkReads requires every read, follow and feed to be an unbroken part of the stream, and to be fresh.
func (c *checker) checkReads() {
	type key struct{ pass, shard string }
	next := map[key]uint64{}
	for _, e := range c.entries[kindRead] {
		k := key{e.Pass, e.Shard}
		if next[k] == 0 {
			next[k] = e.Seq
		}
		for _, s := range e.Spans {
			place, found := c.places[s.Batch]
			describe := func() string {
				return fmt.Sprintf("%v got %+v, expecting number %d; stored is %+v", e, s, next[k], place)
			}
			c.require("gapless", next[k] == 0 || s.Seq == next[k], describe)
			send := c.sends[s.Batch]
			c.require("same-order", found && send != nil && send.Shard == e.Shard && s.Seq == place.Seq+s.Index &&
				s.Index+s.Count <= place.Count && s.Token == place.Token, describe)
			next[k] = s.Seq + s.Count
		}
		if !e.Complete {
			continue
		}
		if e.Shard != "" {
			c.requireFresh(e, e.Shard, next[k])
			continue
		}
		for shard := range c.confirmed {
			c.requireFresh(e, shard, next[key{e.Pass, shard}])
		}
	}
	for _, e := range c.entries[kindDescribe] {
		c.requireFresh(e, e.Shard, e.Seq)
		c.requireCursor(e, e.Seq)
	}
}

func (c *checker) requireFresh(e *entry, shard string, end uint64) {
	known := c.confirmed.before(shard, e.Began-c.skew)
	c.require("fresh", end >= known.value, func() string {
		return fmt.Sprintf("%v saw %s end at %d, after %v", e, shard, end, known.witness)
	})
}

// checkProgress keeps an idle or stuck cluster from passing.
func (c *checker) checkProgress() {
	c.require("progress", len(c.confirmed) > 0, func() string { return "no append was confirmed" })
	for _, calm := range c.entries[kindCalm] {
		for _, shard := range dealtShards() {
			marks := c.confirmed[shard]
			c.require("progress", len(marks) > 0 && marks[len(marks)-1].witness.At > calm.At, func() string {
				return fmt.Sprintf("%s took no append after %v", shard, calm)
			})
		}
	}
}
