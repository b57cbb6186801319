package conformance

import (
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

func aCloseReportsRepeatsThatWereNotCompared(w *world) {
	for _, run := range []struct{ events, want string }{{"abcd", ""}, {"aX", "conflict"}, {"abcd", ""}} {
		d := w.producer(longLease)
		d.do(command{Op: "producer", Pool: "arrivals", Shard: "scans.csv"})
		d.publish(slices.Repeat([]string{"header"}, 16)...).succeeds() // the inbox compares so many one by one
		for _, event := range run.events {
			d.publish(string(event)).succeeds()
		}
		w.equal("the close after "+run.events, d.start(command{Op: "close"}).outcome().Error, run.want)
	}
}

func aCloseReportsRepeatsOfWhatCameAfterTheOpen(w *world) {
	header := slices.Repeat([]string{"header"}, 16)
	other := w.producer(longLease)
	for _, run := range []struct{ events, want string }{{"aX", "conflict"}, {"abcd", ""}} {
		d, open := w.producer(longLease), command{Op: "producer", Pool: "arrivals", Shard: run.events + ".csv"}
		d.do(open)
		other.do(open)
		other.publish(slices.Concat(header, []string{"a", "b", "c", "d"})...).succeeds()
		d.publish(header...).succeeds()
		for _, event := range run.events {
			d.publish(string(event)).succeeds()
		}
		w.equal("the close after "+run.events, d.start(command{Op: "close"}).outcome().Error, run.want)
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
	w.await("the vouch is taken", func() bool { return w.client.Admin().Vouch(w.ctx, server.ID) == nil })
	proxied.reset()
	w.equal("the notice", relayed.outcome().Error, "conflict")
	w.equal("the repeat", repeater.publish("line").outcome().Error, "conflict")
	issued.publish("scan").succeeds()
	repeater.do(command{Op: "producer", Pool: "arrivals", Shard: "log"})
	repeater.publish("line").succeeds()
	w.equal("the inbox", w.text("arrivals/0"), "[scan line]")
}
