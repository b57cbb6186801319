package conformance

import (
	"context"
	"errors"

	"github.com/driftproof/driftproof"
)

func (d *goDriver) readInbox(b *driftproof.Block, c command) error {
	err := b.ReadInbox(c.Shard, func(e driftproof.Event) ([]driftproof.Item, error) {
		switch text := string(e.Data); {
		case text == "flaky" && d.calls.Add(1) <= c.Fail:
			return nil, errMeant
		case text == "slow":
			d.say(reply{Stored: b.Name(), Seq: e.Seq})
			<-b.Draining().Done()
			return nil, nil
		case text == "locked":
			client, _ := d.client()
			_, _ = client.Acquire(b.Draining(), "lock")
			return nil, nil
		case text == "misplaced":
			return []driftproof.Item{{Shard: b.First() + b.Len()}}, nil
		}
		return []driftproof.Item{{Shard: b.First(), Data: e.Data}}, nil
	})
	if errors.Is(err, errMeant) {
		return d.readInbox(b, c)
	} else if err != nil {
		d.say(reply{Stored: b.Name(), Message: err.Error()})
	}
	return err
}

func copySource(ctx context.Context, lease *driftproof.Lease, items [][]byte) error {
	source, err := driftproof.ResumeSource(lease, driftproof.SourceInfo{End: uint64(len(items))})
	for err == nil && source.Next() < uint64(len(items)) {
		n := source.Next()
		err = source.Send(ctx, n, items[n], items[n])
	}
	return err
}
