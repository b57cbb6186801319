//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// checkMembers requires the members of a healthy cluster to be those whom the operator last chose.
func (c *checker) checkMembers() {
	for _, e := range c.entries[kindListed] {
		chosen := &entry{}
		for _, change := range c.entries[kindMembers] {
			if change.At <= e.At {
				chosen = change
			}
		}
		same := slices.Equal(slices.Sorted(slices.Values(e.Members)), slices.Sorted(slices.Values(chosen.Members)))
		c.require("members", same, func() string { return fmt.Sprintf("%v after %v", e, chosen) })
	}
}

// checkBackups judges each restored cluster like any other, and then against the clusters before it.
func (c *checker) checkBackups(entries []entry) {
	highest := map[string]uint64{}
	c.raise(highest)
	for _, backup := range c.entries[kindBackup] {
		restored := newChecker(c.verdict, entries, time.Duration(c.skew), backup.Note)
		maps.Copy(restored.sends, c.sends)
		restored.groupFrom = c.groupIn(backup)
		restored.checkCluster()
		c.checkBackup(backup, restored.streams)
		for _, e := range restored.entries[kindGrant] {
			c.require("restore", e.Token > highest[e.Shard], func() string {
				return fmt.Sprintf("%v, but an earlier cluster reached %d", e, highest[e.Shard])
			})
		}
		restored.raise(highest)
	}
}

// raise brings each shard's token up to the highest that was seen in this cluster.
func (c *checker) raise(highest map[string]uint64) {
	for shard, marks := range c.tokensSeen() {
		highest[shard] = max(highest[shard], marks[len(marks)-1].value)
	}
	for shard, spans := range c.streams {
		for _, s := range spans {
			highest[shard] = max(highest[shard], s.Token)
		}
	}
}

// checkBackup requires what a restored cluster inherited to be the old streams as of one instant. That instant
// is after the backup began, and after the sending of everything in it.
func (c *checker) checkBackup(backup *entry, restored map[string][]span) {
	instant, ends := backup.Began, map[string]uint64{}
	for shard, spans := range restored {
		old := c.streams[shard]
		for i, s := range spans {
			if send := c.sends[s.Batch]; send != nil {
				c.require("backup", i < len(old) && s == old[i], func() string {
					return fmt.Sprintf("%v holds %+v in %s, but stored was %+v", backup, s, shard, c.places[s.Batch])
				})
				instant, ends[shard] = max(instant, send.At), s.Seq+s.Count
			}
		}
	}
	for shard := range c.confirmed {
		known := c.confirmed.before(shard, instant-c.skew)
		c.require("backup", ends[shard] >= known.value, func() string {
			return fmt.Sprintf("%v reaches %s, but ends %s at %d, after %v", backup, clockTime(instant), shard, ends[shard], known.witness)
		})
	}
}

// readyLag is how far behind a ready server may be: about a second, and the longest that a run's cuts and
// pauses hold bytes back, since a server cannot tell that what it hears is old.
const readyLag = 5 * time.Second

func (c *checker) checkReady() {
	for _, e := range c.entries[kindReady] {
		known := c.confirmed.before(e.Shard, e.Began-int64(readyLag)-c.skew)
		c.require("ready", e.Seq >= known.value, func() string { return fmt.Sprintf("%v after %v", e, known.witness) })
	}
}

// checkRetention requires that no rule deletes early.
func (c *checker) checkRetention() {
	for _, e := range c.entries[kindAged] {
		if !c.outsideBound(e) {
			c.require("retention", e.At-e.Began >= int64(keptAge), e.String)
		}
	}
	for _, e := range c.entries[kindCrowded] {
		c.require("retention", e.Count >= keptEvents, func() string { return fmt.Sprintf("%v left %d events", e, e.Count) })
	}
}
