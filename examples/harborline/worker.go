package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/driftproof/driftproof"
)

const (
	shard     = "dock-4"
	lease     = 2 * time.Second
	scanEvery = 20 * time.Millisecond
)

// scanAt stands in for the upstream queue, which can be replayed from any position.
func scanAt(position int) []byte {
	return fmt.Appendf(nil, `{"scan":%d,"parcel":"HL%07d"}`, position, position*7919%10_000_000)
}

// work is a whole worker. It has no code for retries, renewals, failover or duplicates.
func work(ctx context.Context, name string) error {
	cache, _ := os.UserCacheDir() // with none, the folder is in the working directory
	client, err := driftproof.Dial(ctx, driftproof.Config{Worker: name, Lease: lease, IdentityDir: filepath.Join(cache, "driftproof")})
	if err != nil {
		return err
	}
	defer client.Close()

	l, err := client.Acquire(ctx, shard) // queues while another worker holds it
	if err != nil {
		return err
	}
	// The cursor was stored together with the last append, whoever made that.
	position, _ := strconv.Atoi(string(l.Cursor()))
	tell(news{Kind: granted, Token: l.Token(), Position: position})

	for ctx.Err() == nil {
		position++
		seq, err := l.Append([]byte(strconv.Itoa(position)), scanAt(position))
		if errors.Is(err, driftproof.ErrLost) && errors.Is(err, driftproof.ErrNotStored) {
			tell(news{Kind: refused, Position: position, Error: err.Error()})
			return nil
		} else if err != nil {
			return err
		}
		tell(news{Kind: stored, Seq: seq, Position: position})
		time.Sleep(scanEvery)
	}
	return nil
}

// news is what a worker tells the story, on its standard output.
type news struct {
	Kind     string
	Token    driftproof.Token
	Seq      driftproof.Seq
	Position int
	Error    string
}

const (
	granted = "granted"
	stored  = "stored"
	refused = "refused"
)

func tell(n news) {
	if err := json.NewEncoder(os.Stdout).Encode(n); err != nil {
		os.Exit(1) // the story is over
	}
}
