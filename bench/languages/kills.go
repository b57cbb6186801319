package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/local"
)

// killNodes kills a gateway and the leader in turn, each for 10 s in 30. A worker that loses its lease ends its process.
func (t *trial) killNodes(ctx context.Context, f *fleet) error {
	const down, up = 10 * time.Second, 20 * time.Second
	for round := range int(*kills / (down + up)) {
		name, node := "a gateway", t.cluster.Gateways[round/2%len(t.cluster.Gateways)]
		if round%2 == 1 {
			status, err := t.client.Admin().Status(ctx)
			leader := slices.IndexFunc(t.cluster.Servers, func(n *local.Node) bool { return n.ID == status.Leader })
			if leader < 0 {
				return errors.Join(errors.New("there is no leader to kill"), err)
			}
			name, node = "the leader", t.cluster.Servers[leader]
		}
		node.Kill()
		sleep(ctx, down)
		if err := node.Start(ctx); err != nil {
			return err
		}
		sleep(ctx, up)
		waits, err := f.takeWaits()
		if err != nil {
			return fmt.Errorf("after %s was killed: %w", name, err)
		}
		fmt.Printf("%-10s %s is killed: %d events, p99 %v, longest wait %v\n", t.language, name, len(waits),
			waits[len(waits)*99/100].Round(time.Millisecond), slices.Max(waits).Round(time.Millisecond))
	}
	return nil
}
