package conformance

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The read begins at an event of another subject, after which the leader's wall clock steps back.
func aSubjectDoesNotMoveTheStartOfAReadFromATime(w *world) {
	path := filepath.Join(w.TempDir(), "clock")
	wall, err := clock.CreateControl(path)
	w.must(err)
	w.Cleanup(func() { _ = wall.Close() })
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	cluster.Servers[0].Env = []string{"DRIFTPROOF_CLOCK=" + path}
	w.must(cluster.Start(w.ctx))
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: cluster.Addrs(), Lease: longLease})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	add := func(offset time.Duration, subject, data string) {
		wall.SetOffset(offset)
		w.await("the leader has the new time", func() bool {
			_, err := lease.Append(nil, []byte("filler"))
			w.must(err)
			events := w.events("dock")
			return (time.Until(events[len(events)-1].Time) - offset).Abs() < 10*time.Minute
		})
		_, err := lease.AppendMessages(nil, driftproof.Message{Subject: subject, Data: []byte(data)})
		w.must(err)
	}
	add(-time.Hour, "parcel", "early")
	d := w.driver(longLease, "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+cluster.Addrs()[0])
	read := command{Op: "read", Shard: "dock", Subject: "parcel", SinceMs: time.Now().Add(-time.Minute).UnixMilli()}
	w.equal("a read before that time", d.do(read).Events, "[]")
	follow := read
	follow.Op, follow.Items = "follow", 2
	following := d.start(follow)
	add(0, "other", "start")
	add(-time.Hour, "parcel", "a")
	add(0, "other", "between")
	add(0, "parcel", "b")
	w.equal("a read", d.do(read).Events, "[a b]")
	w.equal("a follower", following.succeeds().Events, "[a b]")
}

// The whole read fits its first page, so no trim can overtake it.
func aSubjectsReadFromATimeOutlastsATrim(w *world) {
	const events = 200
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	_, err = lease.AppendMessages(nil, slices.Repeat([]driftproof.Message{{Subject: "parcel", Data: []byte("scan")}}, events)...)
	w.must(err)
	d := w.driver(longLease)
	read := command{Op: "read", Shard: "dock", Subject: "parcel", SinceMs: time.Now().Add(-time.Hour).UnixMilli()}
	w.equal("the events before any trim", len(d.do(read).Events), events)
	for trimmed := 1; trimmed <= events/2; trimmed++ {
		reading := d.start(read)
		_, err := w.client.Admin().Trim(w.ctx, "dock", driftproof.Seq(trimmed+1))
		w.must(err)
		w.equal("the read has all that is kept", len(reading.succeeds().Events) >= events-trimmed, true)
	}
}
