package main

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof"
)

// flood appends as fast as it can under a key of its own, with the limit that -tenant gives. stop returns its megabytes a second.
func flood(ctx context.Context, admin driftproof.Admin, config driftproof.Config) (stop func() float64, err error) {
	if _, config.Key, err = admin.CreateKey(ctx, driftproof.Key{Name: "tenant", Role: driftproof.RoleWrite, Limits: driftproof.KeyLimits{BytesPerSecond: tenant}}); err != nil {
		return nil, err
	}
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	lease, err := client.Acquire(ctx, "tenant")
	if err != nil {
		return nil, fmt.Errorf("the tenant's lease: %w", err)
	}
	event, began := scans().AppendPayload(nil, 0, 0), clk.Now()
	sending, cancel := context.WithCancel(ctx)
	go func() {
		for lease.Send(sending, nil, event, event, event, event) == nil {
			continue
		}
	}()
	return func() float64 {
		cancel()
		stored, _ := lease.Flush(sending) // which returns at once
		_ = client.Shutdown(sending)
		return float64(int(stored)*len(event)) / 1e6 / clk.Now().Sub(began).Seconds()
	}, nil
}
