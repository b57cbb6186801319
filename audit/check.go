//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"
)

type checkCmd struct {
	Paths []string      `arg:"" help:"Record files, or folders to search for them."`
	Skew  time.Duration `help:"The most by which the wall clocks of the recording machines differ."`
}

func (c *checkCmd) Run() error {
	entries, err := load(c.Paths...)
	if err != nil {
		return err
	}
	return check(entries, c.Skew).print(os.Stdout)
}

// verdict counts, for each check, the cases that it judged, and describes those that failed.
type verdict struct {
	cases    map[string]int
	failures map[string][]string
	summary  string
}

func (v *verdict) require(check string, ok bool, describe func() string) {
	v.cases[check]++
	if !ok {
		v.failures[check] = append(v.failures[check], describe())
	}
}

// print returns an error if a check failed.
func (v *verdict) print(w io.Writer) error {
	fmt.Fprintln(w, v.summary)
	for _, check := range slices.Sorted(maps.Keys(v.cases)) {
		failures := v.failures[check]
		fmt.Fprintf(w, "%-14s %8d cases, %d failed\n", check, v.cases[check], len(failures))
		for _, failure := range failures[:min(len(failures), 5)] {
			fmt.Fprintln(w, "   ", failure)
		}
	}
	if len(v.failures) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

// checker judges a merged record. The longest final read of each stream stands for what was stored, and all
// else that any client was told must fit it.
type checker struct {
	*verdict
	skew    int64
	entries map[kind][]*entry
	// sends, results and places are by batch. A batch has a place if it was stored.
	sends, results map[string]*entry
	places         map[string]span
	streams        map[string][]span
	// confirmed has, for each shard, one past the numbers that writers had been told are stored.
	confirmed timelines
	// groupFrom has, in a restored cluster, where the group may begin in each stream.
	groupFrom map[string]groupPlace
}

func check(entries []entry, skew time.Duration) *verdict {
	v := &verdict{cases: map[string]int{}, failures: map[string][]string{}}
	c := newChecker(v, entries, skew, "")
	c.checkCluster()
	c.checkBackups(entries)
	c.summarize()
	return v
}

// newChecker takes the entries about the cluster that was restored from a backup, or with none, about the first.
func newChecker(v *verdict, entries []entry, skew time.Duration, backup string) *checker {
	c := &checker{
		verdict: v, skew: int64(skew), entries: map[kind][]*entry{}, sends: map[string]*entry{}, results: map[string]*entry{},
		places: map[string]span{}, streams: map[string][]span{}, confirmed: timelines{},
	}
	for i := range entries {
		e := &entries[i]
		if e.Backup != backup {
			continue
		}
		c.entries[e.Kind] = append(c.entries[e.Kind], e)
		switch {
		case e.Kind == kindSend:
			c.sends[e.Batch] = e
		case e.Kind == kindResult:
			c.results[e.Batch] = e
		case e.Kind == kindProbe:
			c.require(e.Check, e.Note == "", e.String)
		case e.Final && len(e.Spans) >= len(c.streams[e.Shard]):
			c.streams[e.Shard] = e.Spans
		}
	}
	return c
}

func (c *checker) checkCluster() {
	c.checkStreams()
	c.checkOutcomes()
	c.checkReads()
	c.checkBlocks()
	c.checkGroup()
	c.checkTokens()
	c.checkHeld()
	c.checkSteady()
	c.checkVouches()
	c.checkProgress()
	c.checkMembers()
	c.checkReady()
	c.checkRetention()
	c.checkInbox()
	c.checkCopies()
}

func (c *checker) summarize() {
	var events uint64
	for _, place := range c.places {
		events += place.Count
	}
	outcomes := map[outcome]int{}
	for _, result := range c.results {
		outcomes[result.Outcome]++
	}
	unanswered, perSecond := 0, map[int64]uint64{}
	for batch, send := range c.sends {
		if result := c.results[batch]; result == nil {
			unanswered++
		} else if result.Outcome == stored {
			perSecond[result.At/int64(time.Second)] += send.Count
		}
	}
	c.summary = fmt.Sprintf("%d events in %d streams; appends: %d stored, %d not stored, %d unanswered; %d grants, %d leases lost, %d faults",
		events, len(c.streams), outcomes[stored], outcomes[notStored], unanswered,
		len(c.entries[kindGrant]), len(c.entries[kindLost]), len(c.entries[kindFault]))
	c.summarizeRate(perSecond)
}

// summarizeRate gives the load from the first fault to the last, or over the whole record if it has none.
func (c *checker) summarizeRate(perSecond map[int64]uint64) {
	seconds := slices.Collect(maps.Keys(perSecond))
	if faults := c.entries[kindFault]; len(faults) > 0 {
		seconds = []int64{faults[0].At / int64(time.Second), faults[len(faults)-1].At / int64(time.Second)}
	}
	if len(seconds) == 0 {
		return
	}
	first, last := slices.Min(seconds), slices.Max(seconds)
	var total, best uint64
	for second := first; second <= last; second++ {
		total, best = total+perSecond[second], max(best, perSecond[second])
	}
	c.summary += fmt.Sprintf("\nconfirmed over %d s: %d events/s, and %d in the best second", last-first+1, total/uint64(last-first+1), best)
}

func clockTime(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000000") }

// String shows an entry as evidence.
func (e *entry) String() string {
	text := fmt.Sprintf("[%s %s %s", clockTime(e.At), e.Who, e.Kind)
	if e.Began != 0 {
		text += " began=" + clockTime(e.Began)
	}
	for _, field := range [][2]any{{"shard", e.Shard}, {"token", e.Token}, {"seq", e.Seq}, {"cursor", e.Cursor},
		{"batch", e.Batch}, {"outcome", e.Outcome}, {"pass", e.Pass}, {"share", e.Share}, {"members", e.Members}, {"backup", e.Backup}, {"note", e.Note}} {
		if value := fmt.Sprint(field[1]); value != "" && value != "0" && value != "[]" {
			text += fmt.Sprintf(" %s=%s", field[0], value)
		}
	}
	return text + "]"
}
