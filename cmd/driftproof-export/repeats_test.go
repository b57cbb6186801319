//go:build integration

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/server"
)

// repeatRule is the rule of docs/guide/export.md, which withoutRepeats follows.
const repeatRule = "drop a record only if you have already taken one with the same `driftproof-shard`, `driftproof-history` and `driftproof-seq`. " +
	"Keep every record that has no `driftproof-history`"

// withoutRepeats returns the payloads that the manual's reader keeps.
func withoutRepeats(t *testing.T, records []*kgo.Record) (kept []string) {
	manual, err := os.ReadFile("../../docs/guide/export.md")
	if check(t, err); !strings.Contains(string(manual), repeatRule) {
		t.Error("the manual has another rule than this test")
	}
	taken := map[[3]string]bool{}
	for _, r := range records {
		id := [3]string{header(r, "driftproof-shard"), header(r, "driftproof-history"), header(r, "driftproof-seq")}
		if id[1] == "" || !taken[id] {
			taken[id], kept = true, append(kept, string(r.Value))
		}
	}
	return kept
}

func takesAll([]byte, kmsg.RecordBatch) *kerr.Error { return nil }

// A cluster before version 8 names no history, and nor does a copy of release 0.7.0.
func TestTheManualsReaderKeepsEveryRecordOfAnUnknownHistory(t *testing.T) {
	var events []driftproof.Event
	var want []string
	for i, history := range []uint32{0, 0, 77, 0, 5} {
		want = append(want, fmt.Sprint("event ", i))
		events = append(events, driftproof.Event{Shard: "s", Seq: 1, Token: 1, Time: system.Wall(), History: history, Data: []byte(want[i])})
	}
	events[len(events)-1].Seq++
	k := newTopic(t, takesAll)
	if k.send(events); !slices.Equal(withoutRepeats(t, k.records), want) {
		t.Errorf("it keeps %q", withoutRepeats(t, k.records))
	}
}

// The server's disk goes back with its witness, so the cluster cannot know it, and uses numbers and tokens again.
// Then the first history returns, as with the restore of a later backup, and has events that were never exported.
func TestTheManualsReaderGetsEachEventOnceThoughTheClusterGoesBackAndForth(t *testing.T) {
	t.Parallel()
	layout, err := local.Open(local.Config{Dir: t.TempDir(), Servers: 1})
	check(t, err)
	defer layout.Close()
	n, k := layout.Servers[0], newTopic(t, takesAll)
	r := &trial{t: t, servers: layout.Addrs()}
	var client *driftproof.Client
	running := func(work func()) {
		node := server.Node{Cluster: layout.ID, Listen: n.Door}
		node.Members = append(node.Members, n.Member())
		s, err := server.Start(server.Config{Node: node, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir})
		check(t, err)
		defer func() { check(t, s.Stop()) }()
		client, err = driftproof.Dial(t.Context(), driftproof.Config{Addrs: r.servers})
		check(t, err)
		defer client.Close()
		work()
	}
	save := func() (bringBack func()) {
		saved, dirs := t.TempDir(), []string{n.Dir, n.WitnessDir}
		for i, dir := range dirs {
			check(t, os.CopyFS(filepath.Join(saved, fmt.Sprint(i)), os.DirFS(dir)))
		}
		return func() {
			for i, dir := range dirs {
				check(t, os.RemoveAll(dir))
				check(t, os.CopyFS(dir, os.DirFS(filepath.Join(saved, fmt.Sprint(i)))))
			}
		}
	}
	var want []string
	put := func(word string) {
		lease, err := client.Acquire(t.Context(), "scans/0")
		check(t, err)
		for i := range 5 {
			want = append(want, fmt.Sprint(word, i))
			_, err = lease.Append(nil, []byte(want[len(want)-1]))
			check(t, err)
		}
		check(t, lease.Release(t.Context()))
	}
	export := func() {
		copying := r.start("kafka", "out", "scans", "--brokers", strings.Join(k.brokers, ","))
		await(t, "the topic has the last event", func() bool {
			k.records = append(k.records, k.consumer.PollFetches(nil).Records()...) //nolint:staticcheck // with no context it does not wait
			return len(k.records) > 0 && string(k.records[len(k.records)-1].Value) == want[len(want)-1]
		})
		check(t, copying.Process.Signal(syscall.SIGTERM))
		check(t, copying.Wait())
	}

	running(func() {
		check(t, client.Admin().PutGroup(t.Context(), driftproof.Group{Name: "out", Prefix: "scans/", Shares: 1}))
		put("shared")
	})
	older := save()
	running(func() { put("exported"); export(); put("behind") })
	later := save()
	older()
	running(func() { put("reused"); put("further"); put("furthest"); export() })
	later()
	running(func() {
		put("new")
		export()
		check(t, client.Admin().Seek(t.Context(), "out", driftproof.SeekOptions{Start: true}))
		put("last")
		export()
	})
	kept := withoutRepeats(t, k.records)
	if !slices.Equal(slices.Sorted(slices.Values(kept)), slices.Sorted(slices.Values(want))) || len(k.records) < len(want)+25 {
		t.Errorf("of %d records the reader keeps %q, and not %q", len(k.records), kept, want)
	}
}
