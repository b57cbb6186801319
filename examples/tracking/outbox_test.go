package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

const outbox = pool + "/0"

// newDepots returns a trial with one block, and the address of its only server.
func newDepots(test *testing.T) (*trial, string) {
	ctx, cancel := context.WithTimeout(test.Context(), time.Minute)
	test.Cleanup(cancel)
	cluster := driftprooftest.New(test, driftprooftest.Options{Servers: 1})
	t := &trial{T: test, ctx: ctx, client: cluster.Client()}
	t.check(t.client.Admin().PutInbox(ctx, driftproof.Inbox{Name: inbox, Partitions: 1}))
	t.check(t.client.Admin().PutPool(ctx, driftproof.Pool{Name: pool, Shards: 2, Partitions: 1, StartPaused: true}))
	return t, cluster.Leader()
}

func TestATrimmedOutboxSaysHowToGoOn(test *testing.T) {
	t, addr := newDepots(test)
	b, err := t.client.AcquireBlock(t.ctx, pool, 0)
	t.check(err)
	notice := driftproof.Item{Data: []byte(`{"parcel": "p17", "depot": "kiel"}`)}
	t.check(b.Append([]byte("0"), notice, notice, notice))
	_, err = t.client.Admin().Trim(t.ctx, outbox, 3)
	t.check(err)

	refusal := fmt.Sprint(handOver(t.ctx, t.client, outbox))
	quoted := strings.Split(refusal, "`")
	if len(quoted) != 3 {
		t.Fatalf("the error gives no command: %s", refusal)
	}
	advice := exec.CommandContext(t.ctx, "sh", "-c", `driftproof() { "$0" "$@"; }; `+quoted[1], os.Args[0])
	advice.Env, advice.Stderr = append(os.Environ(), childEnv+"=cli", "DRIFTPROOF_ADDR="+addr, "DRIFTPROOF_EXPECT_CLUSTER="+t.client.Cluster()), t.Output()
	t.check(advice.Run())
	go func() { _ = work(t.client, b) }() // it ends with the client
	t.await("the last notice is stored", func() bool { return t.describe(pool+"/%d", 1).Next == 2 })
}

func TestALongNoteStopsNothing(test *testing.T) {
	t, _ := newDepots(test)
	b, err := t.client.AcquireBlock(t.ctx, pool, 0)
	t.check(err)
	producer, err := t.client.NewProducer(t.ctx, inbox, driftproof.ProducerOptions{})
	t.check(err)
	data, err := json.Marshal(scan{Parcel: "p17", Depot: "oslo", Note: "%s", To: "kiel"})
	t.check(err)
	t.check(producer.Publish(t.ctx, driftproof.Message{Data: fmt.Appendf(nil, string(data), strings.Repeat("<", 300_000))}))
	go func() { _ = work(t.client, b) }() // it ends with the client
	t.await("the scan and its notice are stored", func() bool { return t.describe(pool+"/%d", 1).Next == 3 })
}
