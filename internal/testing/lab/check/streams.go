package check

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// tokenRange says that a stream's numbers from the previous range's End, or else from 1, up to End
// were stored under a token.
type tokenRange struct {
	Shard      uint32
	Token, End uint64
}

// stream is what was read back of one shard, in the order of its tokens.
type stream []tokenRange

func (s stream) end() uint64 {
	if len(s) == 0 {
		return 1
	}
	return s[len(s)-1].End
}

// tokenAt returns the token of a number, or 0 if the stream does not reach it.
func (s stream) tokenAt(seq uint64) uint64 {
	if i := slices.IndexFunc(s, func(r tokenRange) bool { return seq < r.End }); i >= 0 {
		return s[i].Token
	}
	return 0
}

// streams are the ranges of all shards, sorted by shard and token.
type streams []tokenRange

func (s streams) stream(shard uint32) stream {
	from := sort.Search(len(s), func(i int) bool { return s[i].Shard >= shard })
	to := from
	for to < len(s) && s[to].Shard == shard {
		to++
	}
	return stream(s[from:to])
}

// copyOf is one server's copy of all streams, while it is read.
type copyOf struct {
	server     string
	source     *source.Source
	violations *violations
	latest     []struct{ token, events uint64 } // by shard
	shares     []*share
}

// share takes the events of some of a server's streams. Each has a goroutine of its own.
type share struct {
	*copyOf
	ended   []tokenRange // all but each stream's latest
	events  int64
	labels  uint64 // a digest of the events' times, in no order
	name    string // of the latest event's shard
	shard   uint32
	scratch []byte
}

func newCopy(server string, src *source.Source, v *violations, shares int) *copyOf {
	c := &copyOf{server: server, source: src, violations: v, latest: make([]struct{ token, events uint64 }, src.Shards())}
	for range shares {
		c.shares = append(c.shares, &share{copyOf: c})
	}
	return c
}

// add checks that an event is the next of its stream.
func (s *share) add(e *driftproof.Event) {
	if e.Shard != s.name || s.name == "" {
		shard, ok := source.Index(e.Shard)
		if !ok || shard >= s.source.Shards() {
			s.violations.add("promise 2: %s delivered an event of %q, which is not in the pool", s.server, e.Shard)
			return
		}
		s.name, s.shard = e.Shard, shard
	}
	latest, seq, token := &s.latest[s.shard], uint64(e.Seq), uint64(e.Token)
	if seq != latest.events+1 {
		s.violations.add("promise 2: %s delivered number %d of %s after number %d", s.server, seq, e.Shard, latest.events)
	}
	if token < latest.token {
		s.violations.add("promise 3: %s holds number %d of %s under token %d, after token %d", s.server, seq, e.Shard, token, latest.token)
	}
	if token != latest.token && latest.events > 0 {
		s.ended = append(s.ended, tokenRange{s.shard, latest.token, latest.events + 1})
	}
	s.checkBytes(s.shard, e)
	latest.token, latest.events = token, seq
	s.events++
	s.labels += source.Mix(source.Mix(source.Mix(uint64(s.shard))^seq) ^ uint64(e.Time.UnixMilli()))
}

// checkBytes finds repeated, reordered and foreign events too, since event n can only be number n+1.
func (s *share) checkBytes(shard uint32, e *driftproof.Event) {
	if s.scratch = s.source.AppendPayload(s.scratch[:0], shard, uint64(e.Seq)-1); !bytes.Equal(e.Data, s.scratch) {
		s.violations.add("promises 1, 2 and 6: %s holds bytes at number %d of %s that were not sent there: %.60q", s.server, e.Seq, e.Shard, e.Data)
	}
}

// summary is what two servers must agree on.
type summary struct {
	server  string
	streams streams
	events  int64
	labels  uint64
}

func (c *copyOf) summary() summary {
	sum := summary{server: c.server}
	var ended []tokenRange
	for _, s := range c.shares {
		ended = append(ended, s.ended...)
		sum.events += s.events
		sum.labels += s.labels
	}
	slices.SortStableFunc(ended, func(a, b tokenRange) int { return cmp.Compare(a.Shard, b.Shard) })
	for shard, latest := range c.latest {
		for ; len(ended) > 0 && int(ended[0].Shard) == shard; ended = ended[1:] {
			sum.streams = append(sum.streams, ended[0])
		}
		if latest.events > 0 {
			sum.streams = append(sum.streams, tokenRange{uint32(shard), latest.token, latest.events + 1})
		}
	}
	return sum
}

// compare reports the first difference between two servers.
func (a summary) compare(b summary, v *violations) {
	i := 0
	for i < min(len(a.streams), len(b.streams)) && a.streams[i] == b.streams[i] {
		i++
	}
	shard := ^uint32(0)
	for _, s := range []streams{a.streams, b.streams} {
		if i < len(s) {
			shard = min(shard, s[i].Shard)
		}
	}
	if i < max(len(a.streams), len(b.streams)) {
		v.add("promises 2 and 7: the servers differ on %v: %s holds %+v, and %s holds %+v",
			name(shard), a.server, a.streams.stream(shard), b.server, b.streams.stream(shard))
	} else if a.labels != b.labels {
		v.add("promise 2: %s and %s hold the same events with different times", a.server, b.server)
	}
}
