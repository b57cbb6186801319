package main

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// compareWithFloor sets an idle append beside the least that it could take: the round trip to the
// leader, the one from there to a follower, and one sync.
func compareWithFloor(ctx context.Context, dir string, w goClient) error {
	calls := scaled(2000)
	syncs, err := timeSyncs(disk.Dir(dir), calls)
	if err != nil {
		return err
	}
	trips, err := timeRoundTrips(calls)
	if err != nil {
		return err
	}
	st, err := w.open(ctx, "idle")
	if err != nil {
		return err
	}
	events := newEvents(sizes[0].bytes)
	appends, err := waits(calls, func() error { return st.append(ctx, events, 1) })
	if err != nil {
		return err
	}
	floor := syncs.ms(50) + 2*trips.ms(50)
	fmt.Printf("One append on an idle cluster: p50 %.3f ms, %.1f times one sync (%.3f ms) and two round trips (%.3f ms each)\n",
		appends.ms(50), appends.ms(50)/floor, syncs.ms(50), trips.ms(50))
	return nil
}

// timeSyncs overwrites blocks that are already on the disk, which is the cheapest kind of sync.
func timeSyncs(fs disk.FS, n int) (sample, error) {
	f, err := fs.Create("syncs")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	block, at := make([]byte, 4096), 0
	write := func() error {
		if _, err := f.WriteAt(block, int64(at%n*len(block))); err != nil {
			return err
		}
		at++
		return f.Sync()
	}
	if _, err := waits(n, write); err != nil {
		return nil, err
	}
	return waits(n, write)
}

func timeRoundTrips(n int) (sample, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) // hidden, so that it does not splice
		}
	}()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	message := make([]byte, sizes[0].bytes)
	return waits(n, func() error {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, message)
		return err
	})
}
