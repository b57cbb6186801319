//go:build linux

package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

type lease struct {
	shard string
	token uint64
}

// tokensSeen has, for each shard, the highest token that anybody had been shown.
func (c *checker) tokensSeen() timelines {
	seen := timelines{}
	for _, e := range slices.Concat(c.entries[kindGrant], c.entries[kindDescribe]) {
		seen.add(e.Shard, e.Token, e)
	}
	seen.seal()
	return seen
}

// checkTokens requires tokens to be given once and to grow, and each to end the writing under the earlier ones.
func (c *checker) checkTokens() {
	seen, grants := c.tokensSeen(), map[lease]*entry{}
	for _, e := range c.entries[kindGrant] {
		twin, known := grants[lease{e.Shard, e.Token}], seen.before(e.Shard, e.Began-c.skew)
		grants[lease{e.Shard, e.Token}] = e
		c.require("tokens", twin == nil, func() string { return fmt.Sprintf("%v repeats %v", e, twin) })
		c.require("tokens", e.Token > known.value && e.Token < 1<<53, func() string { return fmt.Sprintf("%v after %v", e, known.witness) })
		if e.Seq == 0 {
			continue
		}
		// Earlier tokens' events must end exactly where the grant said that the stream stood.
		spans, end := c.streams[e.Shard], uint64(1)
		if n := sort.Search(len(spans), func(i int) bool { return spans[i].Token >= e.Token }); n > 0 {
			end = spans[n-1].Seq + spans[n-1].Count
		}
		c.require("fence", end == e.Seq, func() string { return fmt.Sprintf("%v, but earlier tokens' events end at %d", e, end) })
		c.requireCursor(e, e.Seq)
	}
	for _, e := range c.entries[kindDescribe] {
		known := seen.before(e.Shard, e.Began-c.skew)
		c.require("tokens", e.Token >= known.value, func() string { return fmt.Sprintf("%v after %v", e, known.witness) })
	}
	revokes := map[lease]*entry{}
	for _, e := range c.entries[kindRevoke] {
		revokes[lease{e.Shard, e.Token}] = e
	}
	for _, send := range c.entries[kindSend] {
		place, found := c.places[send.Batch]
		if revoke := revokes[lease{send.Shard, max(send.Token, place.Token)}]; revoke != nil && send.At > revoke.At+c.skew {
			c.require("revoke", !found, func() string { return fmt.Sprintf("%v was stored after %v", send, revoke) })
		}
	}
}

// checkHeld requires that nobody believes in a token once a later one exists. That is more than that no two
// believe at the same instant, and needs no two samples to coincide.
func (c *checker) checkHeld() {
	seen := c.tokensSeen()
	for _, e := range c.entries[kindHeld] {
		known := seen.before(e.Shard, e.Began-c.skew)
		if !c.outsideBound(e) {
			c.require("held", e.Token >= known.value, func() string { return fmt.Sprintf("%v after %v", e, known.witness) })
		} else if e.Token < known.value {
			c.cases["held-excused"]++
		}
	}
}

// wildAftermath is how long a lease that was counted on a wild clock can last: the longest that a run's
// competing workers take, and a margin.
const wildAftermath = 2500 * time.Millisecond

// outsideBound says whether the holder's clock or a server's had lately left the drift bound.
func (c *checker) outsideBound(held *entry) bool {
	return slices.ContainsFunc(c.entries[kindWild], func(wild *entry) bool {
		matters := strings.HasPrefix(wild.Note, "server") || strings.HasPrefix(held.Who, wild.Note+"@")
		return matters && wild.Began <= held.At && held.Began <= wild.At+int64(wildAftermath)
	})
}
