//go:build integration

package conformance

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/releases"
)

func init() {
	rule := rules[0]
	rule.name, rule.options, rule.check = "NoUpgradeConfirmsARepeatThatIsNotCompared", single, noUpgradeConfirmsARepeatThatIsNotCompared
	rules = append(rules, rule)
}

func noUpgradeConfirmsARepeatThatIsNotCompared(w *world) {
	w.part("AtVersion6", func(w *world) { // a client may refuse the id there
		_, gateway := w.foundWith(releases.At(w.T, releases.Commit060))
		w.repeatEvents("old", gateway.Door, gateway.Door, "invalid")
	})
	server, gateway := w.foundWith(releases.Earlier(w.T))
	w.part("AtAnEarlierDoor", func(w *world) { w.repeatEvents("before", gateway.Door, gateway.Door, "") })
	server.Kill()
	server.Program = ""
	w.must(server.Start(w.ctx))
	w.part("AtBothDoors", func(w *world) { w.repeatEvents("during", server.Door, gateway.Door, "") })
	w.part("BeforeTheFinish", func(w *world) { w.repeatEvents("after", server.Door, server.Door, "") })
}

// foundWith gives the world a cluster of an earlier release, with an inbox.
func (w *world) foundWith(earlier string) (server, gateway *local.Node) {
	ctx, cancel := context.WithTimeout(w.Context(), 2*time.Minute) // the build may have used up the rule's time
	w.Cleanup(cancel)
	w.ctx = ctx
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1, Gateways: 1})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	server, gateway = cluster.Servers[0], cluster.Gateways[0]
	w.must(os.RemoveAll(server.Dir))
	w.must(exec.Command(earlier, "found", "--cluster", cluster.ID, "--id", "1", "--dir", server.Dir, "--member", "1="+server.Peer+","+server.Door).Run())
	server.Program, gateway.Program = earlier, earlier
	w.must(cluster.Start(w.ctx))
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: []string{server.Door}, NoDiscovery: true})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
	return server, gateway
}

// repeatEvents stores 22 events under an id, and then sends those and others under it again.
func (w *world) repeatEvents(id, openAt, sendAt, allowedRefusal string) {
	proxied, before := newNetwork(w.T, []string{openAt}), len(w.text("arrivals/0"))
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+proxied.addrs[0])
	events := func(letters string) []string {
		return strings.Split(strings.ReplaceAll(letters, "#", "0123456789ABCDEF"), "") // the inbox compares 16 one by one
	}
	moveTo := func(door string) {
		if openAt != sendAt {
			proxied.moved.Store(&[]string{door})
			proxied.reset()
		}
	}
	open := func(first driftproof.Seq) (failure string) {
		moveTo(openAt)
		defer moveTo(sendAt)
		return d.start(command{Op: "producer", Pool: "arrivals", Shard: id, From: first}).outcome().Error
	}
	if refusal := open(1); refusal != "" {
		w.equal("the open", refusal, allowedRefusal)
		return
	}
	d.publish(events("#ab")...).succeeds()
	proxied.hold(replies)
	retried := d.publish(events("cdef")...)
	w.await("the call is stored", func() bool { return len(w.text("arrivals/0")) == before+22 })
	proxied.reset()
	retried.succeeds()

	for _, run := range []struct {
		first       driftproof.Seq
		calls, want string
	}{
		{1, "#aX", "[conflict]"},
		{1, "#abX", "[conflict]"}, // no door can compare it there, so the close must report it
		{1, "#ab cdef", "[conflict ]"},
		{1, "#aX cdef", "[conflict conflict]"},
		{18, "XY", "[conflict]"},
		{18, "XYdef Z", "[conflict conflict]"},
		{18, "XYdefZ", "[conflict]"},
		{1, "#abcdefg", "[]"},
		{24, "h", "[]"},
	} {
		var outcomes []string
		failure := open(run.first)
		for letters := range strings.FieldsSeq(run.calls) {
			outcome := failure
			if failure == "" {
				outcome = d.publish(events(letters)...).outcome().Error
			}
			outcomes = append(outcomes, outcome)
		}
		if got := fmt.Sprint(outcomes); got != run.want {
			w.Errorf("%q from number %d gave %s, want %s", run.calls, run.first, got, run.want)
		}
	}
	w.equal("the inbox", w.text("arrivals/0")[before:], events("#abcdefgh"))

	if openAt != sendAt { // another process passes this one, which has begun among the events that are compared one by one
		id += "-passed"
		other, err := w.client.NewProducer(w.ctx, "arrivals", driftproof.ProducerOptions{ID: id})
		w.must(err)
		publish := func(letters string) {
			for _, e := range events(letters) {
				w.must(other.Publish(w.ctx, driftproof.Message{Data: []byte(e)}))
			}
		}
		publish("uvwxyz")
		w.equal("the open", open(3), "")
		publish("#")
		moveTo(openAt)
		d.publish(events("wxyz")...).succeeds()
		moveTo(sendAt)
		w.equal("other repeats", d.publish(events("0123456789ABXDEFZ")...).outcome().Error, "conflict")
		w.equal("the inbox", w.text("arrivals/0")[before:], events("#abcdefghuvwxyz#"))
	}
	w.equal("the close", d.start(command{Op: "close"}).outcome().Error, "conflict")
}
