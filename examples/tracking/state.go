package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log"
	"time"

	"github.com/driftproof/driftproof"
)

// tracker is the state of one block. It drops a scan that is the same as its parcel's last, as when a label is read twice.
type tracker struct {
	first, shards int // of the block

	// It remembers parcels for a day or two. The days are those of the events, so that a replay forgets at the same points.
	Day              int64
	Today, Yesterday map[string]scan
}

func newTracker(b *driftproof.Block) *tracker {
	return &tracker{first: b.First(), shards: b.Len(), Today: map[string]scan{}}
}

func (t *tracker) MarshalBinary() ([]byte, error)    { return json.Marshal(t) }
func (t *tracker) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, t) }

func (t *tracker) repeats(s scan, at time.Time) bool {
	if day := at.Unix() / (24 * 3600); day > t.Day {
		t.Day, t.Today, t.Yesterday = day, map[string]scan{}, t.Today
	}
	last, seen := t.Today[s.Parcel]
	if !seen {
		last = t.Yesterday[s.Parcel]
	}
	t.Today[s.Parcel] = s
	return s == last
}

// Handle stores each scan in its depot's shard. The block's first shard takes the notices for other depots.
func (t *tracker) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	var s scan
	if json.Unmarshal(e.Data, &s) != nil || !s.valid() {
		log.Printf("skipping event %d of %s, which is not a scan", e.Seq, e.Shard)
		return nil, nil //nolint:nilerr // an error would stop the partition for good
	} else if t.repeats(s, e.Time) {
		return nil, nil
	}
	shard := t.first + 1 + int(crc32.ChecksumIEEE([]byte(s.Depot)))%(t.shards-1)
	items := []driftproof.Item{{Shard: shard, Subject: s.Parcel, Data: e.Data}}
	if s.To == "" {
		return items, nil
	}
	notice, err := json.Marshal(scan{Parcel: s.Parcel, Depot: s.To, Note: fmt.Sprintf("expected after: %.1000s", s.Note)})
	return append(items, driftproof.Item{Shard: t.first, Data: notice}), err
}
