//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// vouched says whether a vouch that took effect was begun between two instants.
func (c *checker) vouched(from, to int64) bool {
	return slices.ContainsFunc(c.entries[kindVouch], func(v *entry) bool { return from < v.Began && v.Began < to })
}

// checkSteady requires a worker that no fault strikes to lose its lease if there was a vouch, and never otherwise.
// It must then get the shard again.
func (c *checker) checkSteady() {
	for _, grant := range c.entries[kindGrant] {
		if !strings.HasPrefix(grant.Shard, steadyPrefix) {
			continue
		}
		i := slices.IndexFunc(c.entries[kindLost], func(e *entry) bool { return e.Shard == grant.Shard && e.Token == grant.Token })
		if i < 0 {
			c.require("steady", !c.vouched(grant.At, math.MaxInt64), func() string { return fmt.Sprintf("%v outlasted a vouch", grant) })
			continue
		}
		lost := c.entries[kindLost][i]
		c.require("steady", c.vouched(grant.At, lost.At), lost.String)
		again := slices.ContainsFunc(c.entries[kindGrant], func(e *entry) bool { return e.Shard == grant.Shard && e.At > grant.At })
		c.require("steady", again, func() string { return fmt.Sprintf("no grant followed %v", lost) })
	}
	for _, e := range c.entries[kindUpset] {
		c.require(e.Check, c.vouched(e.Began, e.At), e.String)
	}
}

// checkVouches requires each vouch to end every lease, and to grant none until the longest has run out. The servers' clocks
// may be a tenth fast. That a true vouch loses no event is left to the checks of streams, which excuse nothing.
func (c *checker) checkVouches() {
	for _, vouch := range c.entries[kindVouch] {
		earlier := map[lease]bool{}
		for _, grant := range c.entries[kindGrant] {
			earlier[lease{grant.Shard, grant.Token}] = grant.At < vouch.Began-c.skew
			if grant.Began > vouch.Began+c.skew {
				waited := grant.At+c.skew >= vouch.Began+int64(vouch.Lease)*10/11
				c.require("vouch", waited, func() string { return fmt.Sprintf("%v comes too soon after %v", grant, vouch) })
			}
		}
		for _, send := range c.entries[kindSend] {
			if place, found := c.places[send.Batch]; found && send.At > vouch.Began+c.skew {
				c.require("vouch", !earlier[lease{c.leaseName(send), place.Token}], func() string {
					return fmt.Sprintf("%v was stored under a lease from before %v", send, vouch)
				})
			}
		}
	}
}

// leaseName returns the name under which the lease of a send was granted: its shard's, or its block's.
func (c *checker) leaseName(send *entry) string {
	for i := range blockCount * blockSize {
		if send.Whole != "" && send.Shard == blockShard(i) {
			return blockName(i / blockSize)
		}
	}
	return send.Shard
}
