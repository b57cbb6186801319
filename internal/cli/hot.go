package cli

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/driftproof/driftproof"
)

type hotCmd struct {
	By string `default:"events" enum:"events,bytes" help:"One of events and bytes."`
	format
}

func (hotCmd) Help() string {
	return `Lists the ten shards that stored the most in the last 4 to 8 s. The rates are estimated from a sample. A key sees only the shards that it may read, and is told if others are left out.

Examples:

    driftproof hot
    driftproof hot --by bytes --json`
}

func (c hotCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		hot, err := client.Admin().HotShards(ctx)
		shards := hot.ByEvents
		if c.By == "bytes" {
			shards = hot.ByBytes
		}
		switch {
		case err != nil:
			return err
		case hot.Hidden && len(shards) == 0:
			return errors.New("the hottest shards are all hidden from this key: use one that has the read role for them")
		case hot.Hidden:
			notef("other shards are hidden from this key")
		case len(shards) == 0:
			notef("no shard has stored an event in the last few seconds")
		}
		return list(a.out, c.format, "SHARD EVENTS/S BYTES/S OF_ALL_EVENTS", shards, func(s driftproof.HotShard) hotView { return hotView(s) })
	})
}

type hotView struct {
	Shard           string  `json:"shard"`
	EventsPerSecond float64 `json:"events_per_second"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
	Share           float64 `json:"share_of_events"`
}

func (s hotView) cells() []any {
	return []any{s.Shard, fmt.Sprintf("%.1f", s.EventsPerSecond), byteSize(math.Ceil(s.BytesPerSecond)), fmt.Sprintf("%.1f%%", 100*s.Share)}
}
