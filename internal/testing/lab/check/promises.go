package check

import (
	"sort"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// checkLeases holds what one shard's workers were told against each other and against the stream.
func (h *history) checkLeases(leases []*lease, stream stream) {
	v, rest := &h.violations, stream
	unknown := func(r tokenRange) {
		if !h.partial {
			v.add("promise 3: %v holds events under token %d, which no worker was granted", name(r.Shard), r.Token)
		}
	}
	first := uint64(1) // of rest
	for i, l := range leases {
		shard := name(l.shard)
		if i > 0 && leases[i-1].token == l.token {
			v.add("promise 3: token %d of %v was granted to machine %d and to machine %d", l.token, shard, leases[i-1].process.Machine, l.process.Machine)
			continue
		}
		for ; len(rest) > 0 && rest[0].Token < l.token; rest = rest[1:] {
			unknown(rest[0])
			first = rest[0].End
		}
		end := first // the stream holds the numbers from first up to end under this token
		if len(rest) > 0 && rest[0].Token == l.token {
			end, rest = rest[0].End, rest[1:]
		}
		switch {
		case first > l.next:
			v.add("promise 3: token %d of %v was granted with next number %d, but older tokens wrote up to number %d", l.token, shard, l.next, first-1)
		case first < l.next:
			v.add("promise 1: token %d of %v was granted with next number %d, but the stream holds only %d events before it", l.token, shard, l.next, first-1)
		}
		if l.confirmed > max(end, l.next) {
			v.add("promise 1: number %d of %v was confirmed under token %d, but the stream does not hold it under that token", l.confirmed-1, shard, l.token)
		}
		if l.refused != 0 && l.refused < end && first < end {
			v.add("promise 6: number %d of %v was reported as not stored under token %d, but it is there", l.refused, shard, l.token)
		}
		for _, later := range leases[i+1:] {
			h.checkHeld(shard, l.process.Machine, l.token, l.held, later.token, later.held)
		}
		first = end
	}
	for _, r := range rest {
		unknown(r)
	}
}

// checkHeld checks promise 5 for two leases of a shard. The one with the older token must not be
// seen held after the other has been.
func (h *history) checkHeld(shard any, machine int, token uint64, old held, laterToken uint64, later held) {
	if later.from != 0 && old.until > later.from.Add(h.Skew) && !h.badClock(machine, old.until) {
		h.violations.add("promise 5: token %d of %v was held at %s, and token %d on machine %d still at %s",
			laterToken, shard, h.clock(later.from), token, machine, h.clock(old.until))
	}
}

// checkReads checks that whatever a reader saw is there in the end.
func (h *history) checkReads(shard uint32, stream stream) {
	for _, r := range h.reads[shard] {
		if r.Last > 0 && stream.tokenAt(r.Last) != r.Token {
			h.violations.add("promise 2: a reader saw number %d of %v under token %d, but the stream does not hold that", r.Last, name(shard), r.Token)
		}
	}
}

// checkFresh checks that each read of a shard that began after a confirmation includes it.
func (h *history) checkFresh(reads []read, last uint64, confirmed record.Time) {
	i := sort.Search(len(reads), func(i int) bool { return reads[i].Began > confirmed.Add(h.Skew) })
	if i == len(reads) {
		return
	}
	if r := reads[reads[i].least]; r.Last < last {
		h.violations.add("stale read: number %d of %v was confirmed at %s, but a read that began at %s ended at number %d",
			last, name(r.Shard), h.clock(confirmed), h.clock(r.Began), r.Last)
	}
}

// settlePatience is how long a client that can reach a working service may take to learn everything.
const settlePatience = 15 * time.Second

// checkFinished checks that nobody was left waiting. It applies once every event is confirmed, which
// shows that the service worked, and the fleet has been free of faults for a while.
func (h *history) checkFinished(t *tally) {
	if t.unconfirmed > 0 {
		return
	}
	var unread int64 // only the sum has a meaning, since the first process of readers counts a group's streams for all
	for _, p := range h.processes {
		if p.Machine == record.Readers {
			unread += p.Busy
		}
	}
	for _, p := range h.processes {
		at := record.At(p.At)
		calm := at.Add(-settlePatience)
		if p.Busy == 0 || calm < max(t.lastConfirmed, h.epoch.Add(h.source.End())) || h.hit(h.hits[p.Machine], calm, forever) {
			continue
		}
		if p.Machine != record.Readers {
			h.violations.add("promise 6: at %s, machine %d still had no answer for %d appends", h.clock(at), p.Machine, p.Busy)
		} else if unread != 0 {
			h.noteUnread(at, unread)
			unread = 0
		}
	}
}

// stillReading is how recently a feed or group must have got events to count as slow, and not as stuck.
const stillReading = 3 * time.Second

// noteUnread fails a run whose readers had not finished when they were ended. Readers that had stopped getting events were
// denied some. Of those that were working through a backlog, the lab cannot tell what they would have got.
func (h *history) noteUnread(at record.Time, streams int64) {
	var recent record.Histogram
	for second, lags := range h.lags {
		if h.timed.Add(second+stillReading) >= at {
			recent.Merge(lags)
		}
	}
	if recent.Count() > 0 {
		h.violations.notChecked("promise 2: at %s, %d streams had not been read to their end, while a feed or group was still reading, up to %v behind",
			h.clock(at), streams, recent.Max.Round(time.Second))
	} else {
		h.violations.add("promise 2: at %s, %d readers that follow a stream had still not got its last event, or the erasure had not ended", h.clock(at), streams)
	}
}
