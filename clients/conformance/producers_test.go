package conformance

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof"
)

func (d *driver) publish(events ...string) call {
	return d.start(command{Op: "publish", Events: events})
}

func allRepeatedEventsAreCompared(w *world) {
	d := w.producer(longLease)
	for _, run := range []struct {
		calls [][]string
		want  string
	}{
		{[][]string{{"header", "a", "b", "footer"}}, ""},
		{[][]string{{"header", "a", "other", "footer"}}, "conflict"},
		{[][]string{{"header", "b"}, {"a"}, {"footer", "wrong"}}, "conflict"},
		{[][]string{{"header"}, {"a", "b"}, {"footer", "more"}}, ""},
	} {
		d.do(command{Op: "producer", Pool: "arrivals", Shard: "scans.csv"})
		var last reply
		for _, events := range run.calls {
			last = d.publish(events...).outcome()
		}
		w.equal("the last publish", last.Error, run.want)
	}
	w.equal("the inbox", w.text("arrivals/0"), "[header a b footer more]")
}

func aDifferentEventAfterTheSameHeaderIsRefused(w *world) {
	d, early := w.producer(longLease), w.producer(longLease)
	open := command{Op: "producer", Pool: "arrivals", Shard: "scans.csv"}
	early.do(open) // which does not know that its events are repeats
	d.do(open)
	d.publish("header", "a").succeeds()
	d.publish("b", "c", "d").succeeds()
	d.do(open)
	for _, d := range []*driver{d, early} {
		d.publish("header", "a").succeeds()
		w.equal("the different event", d.publish("other").outcome().Error, "conflict")
	}
}

// replay sends the numbers from 1 on, in many calls, and returns what a flush and a close then say.
func (d *driver) replay(items, size int) []any {
	d.start(command{Op: "produce", Items: items, Size: size}).outcome() // the flush repeats any failure
	flushed := d.start(command{Op: "flush_producer"}).outcome()
	return []any{flushed.Error, d.start(command{Op: "close"}).outcome().Error}
}

func aCloseReportsRepeatsThatWereNotCompared(w *world) {
	open := command{Op: "producer", Pool: "arrivals", Shard: "scans.csv"}
	for _, run := range []struct {
		items int
		want  string
	}{{200, "[ ]"}, {150, "[conflict conflict]"}, {200, "[ ]"}, {210, "[ ]"}} {
		d := w.producer(longLease)
		d.do(open)
		w.equal(fmt.Sprint("the flush and the close after ", run.items), d.replay(run.items, 1000), run.want)
	}
	w.equal("the events in the inbox", len(w.text("arrivals/0")), 210)
	noPublishConfirmsARepeatThatIsNotCompared(w)
}

func noPublishConfirmsARepeatThatIsNotCompared(w *world) {
	d, header := w.producer(longLease), slices.Repeat([]string{"header"}, 16) // the inbox compares so many one by one
	for _, run := range []struct {
		events []string
		want   string
	}{{[]string{"a", "b", "c", "d"}, "[   ]"}, {[]string{"a", "X"}, "[conflict conflict]"}, {[]string{"a", "b", "c", "d", "e"}, "[conflict conflict conflict  ]"}} {
		d.do(command{Op: "producer", Pool: "arrivals", Shard: "log"})
		d.publish(header...).succeeds()
		var outcomes []string
		for _, event := range run.events {
			outcomes = append(outcomes, d.publish(event).outcome().Error)
		}
		w.equal(fmt.Sprint("the publishes of ", run.events), outcomes, run.want)
	}
}

func aCloseReportsRepeatsOfWhatCameAfterTheOpen(w *world) {
	for items, want := range map[int]string{18: "[conflict conflict]", 20: "[ ]"} {
		d, other, open := w.producer(longLease), w.producer(longLease), command{Op: "producer", Pool: "arrivals", Shard: fmt.Sprint(items, ".csv")}
		d.do(open)
		other.do(open)
		w.equal("the other's flush and close", other.replay(20, 0), "[ ]")
		w.equal(fmt.Sprint("the flush and the close after ", items), d.replay(items, 0), want)
	}
}

// One producer sends events again that the recovery has lost, and another has an event of the lost history on its way.
func aRecoveryStopsNamedProducers(w *world) {
	cluster, _ := w.processes(1)
	server := cluster.Servers[0]
	var err error
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: []string{server.Door}, NoDiscovery: true})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
	proxied := newNetwork(w.T, []string{cluster.Gateways[0].Door})
	open := func(id string) *driver {
		d := w.driver(longLease, "DRIFTPROOF_ADDR="+proxied.addrs[0])
		d.do(command{Op: "producer", Pool: "arrivals", Shard: id})
		return d
	}
	issued, relay, repeater := open(""), open("outbox"), open("log")
	server.Kill()
	goBack := w.copyFolders(server, server.Dir)
	w.must(server.Start(w.ctx))
	repeater.publish("line").succeeds()
	repeater.do(command{Op: "producer", Pool: "arrivals", Shard: "log"})
	proxied.hold(everything)
	relayed := relay.publish("lost notice")

	goBack()
	w.await("the vouch is taken", func() bool {
		return w.client.Admin().VouchWith(w.ctx, server.ID, driftproof.VouchOptions{Above: 1}) == nil
	})
	proxied.reset()
	w.equal("the notice", relayed.outcome().Error, "conflict")
	w.equal("the repeat", repeater.publish("line").outcome().Error, "conflict")
	issued.publish("scan").succeeds()
	repeater.do(command{Op: "producer", Pool: "arrivals", Shard: "log"})
	repeater.publish("line").succeeds()
	w.equal("the inbox", w.text("arrivals/0"), "[scan line]")
}
