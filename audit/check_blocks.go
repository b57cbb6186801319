//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// compareBatches orders a block's batches as they were sent. A missing one comes first.
func compareBatches(a, b *entry) int {
	a, b = cmp.Or(a, &entry{}), cmp.Or(b, &entry{})
	return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(a.Seq, b.Seq))
}

// checkBlocks requires a block's batches to be stored whole and in order, and each grant to resume just after them.
func (c *checker) checkBlocks() {
	parts, found := map[string]int{}, map[string]int{}
	for _, send := range c.sends {
		if send.Whole != "" {
			parts[send.Whole]++
			if _, ok := c.places[send.Batch]; ok {
				found[send.Whole]++
			}
		}
	}
	for whole, count := range found {
		c.require("blocks", count == parts[whole], func() string { return fmt.Sprintf("%d of the %d parts of %s are stored", count, parts[whole], whole) })
	}
	batches := map[string]*entry{}
	for _, e := range c.entries[kindBatch] {
		batches[e.Batch] = e
	}
	for shard, spans := range c.streams {
		var last *entry
		for _, s := range spans {
			if batch := batches[cmp.Or(c.sends[s.Batch], &entry{}).Whole]; batch != nil {
				c.require("blocks", compareBatches(last, batch) < 0, func() string { return fmt.Sprintf("%s holds %v after %v", shard, batch, last) })
				last = batch
			}
		}
	}
	for _, grant := range c.entries[kindGrant] {
		var index int
		if _, err := fmt.Sscanf(grant.Shard, blockPool+"/block/%d", &index); err == nil {
			c.checkBlockGrant(grant, index, batches)
		}
	}
}

func (c *checker) checkBlockGrant(grant *entry, index int, batches map[string]*entry) {
	position, name := parseBlockCursor(grant.Cursor)
	var events uint64
	for i := range blockSize {
		for _, s := range c.streams[blockShard(index*blockSize+i)] {
			if s.Token < grant.Token {
				events += s.Count
			}
		}
	}
	c.require("blocks", events == position, func() string { return fmt.Sprintf("%v, but earlier tokens stored %d events", grant, events) })
	// A batch with no events leaves no trace but its cursor.
	resumed, result := batches[name], c.results[name]
	c.require("blocks", result == nil || result.Outcome != notStored, func() string { return fmt.Sprintf("%v has the cursor of %v", grant, result) })
	var confirmed *entry
	for _, e := range c.entries[kindBatch] {
		if r := c.results[e.Batch]; e.Shard == grant.Shard && e.Token < grant.Token && r != nil && r.Outcome == stored && compareBatches(confirmed, e) < 0 {
			confirmed = e
		}
	}
	c.require("blocks", compareBatches(confirmed, resumed) <= 0, func() string { return fmt.Sprintf("%v, after %v was confirmed", grant, confirmed) })
}

// groupPlace bounds a group's position in a stream: it has saved the numbers below one, and handled those below the other.
type groupPlace struct{ saved, handled uint64 }

// groupIn returns where a backup may have the group. A page has been saved once its holder has gone on to another.
func (c *checker) groupIn(backup *entry) map[string]groupPlace {
	places, lastPage := map[string]groupPlace{}, map[string]uint64{}
	pages := slices.DeleteFunc(slices.Clone(c.entries[kindRead]), func(e *entry) bool { return e.Share == "" || len(e.Spans) == 0 || e.At > backup.At+c.skew })
	for _, e := range pages {
		if e.At < backup.Began-c.skew {
			lastPage[e.Pass] = max(lastPage[e.Pass], e.Count)
		}
	}
	for _, e := range pages {
		place, last := places[e.Shard], e.Spans[len(e.Spans)-1]
		if place.handled = max(place.handled, last.Seq+last.Count); e.Count < lastPage[e.Pass] {
			place.saved = max(place.saved, last.Seq+last.Count)
		}
		places[e.Shard] = place
	}
	return places
}

// checkGroup requires each stream to stay with one share, whose holders skip nothing and repeat at most the page that was in hand.
func (c *checker) checkGroup() {
	pages, lastPage := map[string][]*entry{}, map[string]uint64{}
	for _, e := range c.entries[kindRead] {
		if e.Share != "" && len(e.Spans) > 0 {
			pages[e.Shard] = append(pages[e.Shard], e)
			lastPage[e.Pass] = e.Count
		}
	}
	handled := map[string]uint64{}
	for shard, reads := range pages {
		slices.SortStableFunc(reads, func(a, b *entry) int { return cmp.Compare(a.Token, b.Token) })
		from := c.groupFrom[shard]
		saved := max(from.saved, 1)
		handled[shard] = max(from.handled, 1)
		for _, e := range reads {
			first, last := e.Spans[0], e.Spans[len(e.Spans)-1]
			c.require("group", strings.HasPrefix(shard, poolName+"/") && e.Share == reads[0].Share && saved <= first.Seq && first.Seq <= handled[shard], func() string {
				return fmt.Sprintf("%v begins at %d, but %s had handled up to %d and saved %d", e, first.Seq, reads[0].Share, handled[shard], saved)
			})
			if e == reads[0] {
				saved, handled[shard] = first.Seq, first.Seq
			}
			handled[shard] = max(handled[shard], last.Seq+last.Count)
			if e.Count < lastPage[e.Pass] {
				saved = last.Seq + last.Count
			}
		}
	}
	for _, e := range c.entries[kindConsumed] {
		for i := range poolShards {
			end := c.confirmed.before(poolShard(i), e.At).value
			c.require("group", handled[poolShard(i)] >= end, func() string {
				return fmt.Sprintf("%v, but %s was handled up to %d of %d", e, poolShard(i), handled[poolShard(i)], end)
			})
		}
	}
}
