//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/driftproof/driftproof"
)

// counter is a worker's state. It counts the events that it has handled, and so must stand at each event's number.
type counter struct {
	block *driftproof.Block
	count uint64
}

func (c *counter) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	c.count++
	return copyOf(c.block, e, c.count), nil
}

func (c *counter) MarshalBinary() ([]byte, error) { return fmt.Append(nil, c.count), nil }

func (c *counter) UnmarshalBinary(data []byte) (err error) {
	c.count, err = strconv.ParseUint(string(data), 10, 64)
	return err
}

func (w *workerCmd) copyCounted(b *driftproof.Block) error {
	return w.handled(b.ReadInboxWithState(countedRelay, relayStates, &counter{block: b}))
}

// limitRelays sets the rules that must wait for the relays' readers, and must spare the latest snapshots.
func limitRelays(ctx context.Context, client *driftproof.Client) error {
	return errors.Join(
		client.Admin().PutRetention(ctx, driftproof.Retention{Name: plainRelay + "/", IsPrefix: true, MaxAge: relayAge, WaitFor: []string{relayGroup}}),
		client.Admin().PutRetention(ctx, driftproof.Retention{Name: countedRelay + "/", IsPrefix: true, MaxAge: relayAge}),
		client.Admin().PutRetention(ctx, driftproof.Retention{Name: relayStates + "/", IsPrefix: true, MaxAge: relayAge, MaxBytes: 1}),
	)
}
