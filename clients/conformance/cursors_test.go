package conformance

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
)

const firstBlock = "parcels/block/0"

// inbox creates one with these events, and the pool that reads it.
func (w *world) inbox(name string, events ...string) {
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "parcels", Shards: 1, Partitions: 1}))
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: name, Partitions: 1}))
	w.publish(name, events...)
}

func (w *world) publish(inbox string, events ...string) {
	producer, err := w.client.NewProducer(w.ctx, inbox, driftproof.ProducerOptions{})
	w.must(err)
	for _, e := range events {
		w.must(producer.Publish(w.ctx, driftproof.Message{Data: []byte(e)}))
	}
}

func (w *world) seek(cursor string) {
	w.must(w.client.Admin().Seek(w.ctx, firstBlock, driftproof.SeekOptions{Cursor: []byte(cursor)}))
}

func (w *world) awaitParcels(events ...string) {
	w.Helper()
	w.await("the last event is in its shard", func() bool { return slices.Contains(w.text("parcels/0"), events[len(events)-1]) })
	w.equal("the shard", w.text("parcels/0"), events)
}

func (d *driver) readInbox(inbox string) call {
	return d.start(command{Op: "read_inbox", Pool: "parcels", Shard: inbox})
}

// awaitStop waits until so many more readers have stopped for this reason.
func (d *driver) awaitStop(readers int, reason string) {
	d.world.Helper()
	before := len(d.confirmations())
	d.world.await("a reader stops with: "+reason, func() bool {
		other := func(r reply) bool { return !strings.Contains(r.Message, reason) }
		return len(slices.DeleteFunc(d.confirmations()[before:], other)) >= readers
	})
}

func aSecondInboxReadGoesOnWhereTheFirstStopped(w *world) {
	w.inbox("arrivals", "a", "b", "flaky", "c")
	w.driver(longLease).start(command{Op: "read_inbox", Pool: "parcels", Shard: "arrivals", Fail: 1})
	w.awaitParcels("a", "b", "flaky", "c")
	w.equal("the cursor", string(w.describe(firstBlock).Cursor), "4 b10bc22ca203cc53")
}

func aSecondResumeOfASourceGoesOnWhereTheFirstStopped(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	d.do(command{Op: "copy_source", Shard: "dock", Events: []string{"a", "b"}})
	d.do(command{Op: "copy_source", Shard: "dock", Events: []string{"a", "b", "c"}})
	d.do(command{Op: "flush", Shard: "dock"})
	w.equal("the stream", w.text("dock"), "[a b c]")
}

func anEventWhoseFunctionWasInterruptedIsHandledAgain(w *world) {
	w.inbox("arrivals", "a", "slow")
	d := w.driver(longLease)
	reading := d.readInbox("arrivals")
	w.await("the function waits", func() bool { return len(d.confirmations()) > 0 })
	d.stopWork(reading)
	d.cursorIs(firstBlock, "1 b10bc22ca203cc53")
}

func anEventWhoseFunctionMetTheCloseIsHandledAgain(w *world) {
	w.inbox("arrivals", "a", "locked")
	_, err := w.client.Acquire(w.ctx, "lock")
	w.must(err)
	d := w.driver(longLease)
	d.readInbox("arrivals")
	w.await("the function waits", func() bool { return w.describe("lock").Waiters > 0 })
	d.do(command{Op: "close"})
	d.cursorIs(firstBlock, "1 b10bc22ca203cc53")
}

func anInboxReaderStopsJustBeforeARefusedItem(w *world) {
	w.inbox("arrivals", "a", "b", "misplaced", "c")
	d := w.driver(longLease)
	d.readInbox("arrivals")
	d.awaitStop(2, "event 3 of arrivals/0")
	w.seek("3")
	w.awaitParcels("a", "b", "c")
}

func aCursorPastTheEndOfAnInboxIsRefusedUntilASeek(w *world) {
	w.inbox("arrivals", "a")
	w.must(w.client.Admin().Forced().Seek(w.ctx, firstBlock, driftproof.SeekOptions{Cursor: []byte("2")}))
	d := w.driver(longLease)
	d.readInbox("arrivals")
	d.awaitStop(1, "past the end")
	w.publish("arrivals", "b", "c")
	d.awaitStop(2, "past the end")
	w.seek("0")
	w.awaitParcels("a", "b", "c")
}

func theCursorOfAnotherInboxIsRefused(w *world) {
	w.inbox("arrivals", "a")
	w.inbox("departures", "x", "y")
	first, second := w.driver(longLease), w.driver(longLease)
	reading := first.readInbox("arrivals")
	w.awaitParcels("a")
	first.stopWork(reading)
	second.readInbox("departures")
	second.awaitStop(1, "another inbox")
	w.seek("0")
	w.awaitParcels("a", "x", "y")
}

// Workers of 0.5.0 saved the number alone.
func aBareCursorThatFitsTwoInboxesIsRefused(w *world) {
	w.inbox("departures", "x")
	w.inbox("arrivals", "a", "b", "c")
	w.seek("1")
	d := w.driver(longLease)
	d.readInbox("arrivals")
	w.await("the reader stops or reads", func() bool { return len(d.confirmations())+len(w.text("parcels/0")) > 0 })
	w.equal("the shard", w.text("parcels/0"), "[]")
	d.awaitStop(1, "driftproof pool seek parcels/block/0 --cursor '1 b10bc22ca203cc53'")
	w.seek("1 b10bc22ca203cc53")
	w.awaitParcels("b", "c")
	w.seek("3") // which the other inbox has never reached
	w.publish("arrivals", "d")
	w.awaitParcels("b", "c", "d")
}

func aBareCursorIsRefusedUnderAKeyWithAPrefix(w *world) {
	w.inbox("departures", "x")
	w.inbox("parcels-in", "a", "b")
	w.seek("1")
	_, secret, err := w.client.Admin().CreateKey(w.ctx, driftproof.Key{Name: "worker", Role: driftproof.RoleWrite, Prefix: "parcels*"})
	w.must(err)
	d := w.driver(longLease, "DRIFTPROOF_KEY="+secret)
	d.readInbox("parcels-in")
	w.await("the reader stops or reads", func() bool { return len(d.confirmations())+len(w.text("parcels/0")) > 0 })
	w.equal("the shard", w.text("parcels/0"), "[]")
	d.awaitStop(1, "--cursor '1 ")
	_, advice, _ := strings.Cut(d.confirmations()[0].Message, "--cursor '")
	w.seek(advice[:strings.Index(advice, "'")])
	w.awaitParcels("b")
}

// Retention knows by this cursor that the pool reads the inbox. One that has passed nothing may name another inbox.
func aReaderNamesItsInboxBeforeTheFirstEvent(w *world) {
	w.inbox("arrivals")
	w.driver(longLease).readInbox("arrivals")
	for range 2 {
		w.await("the cursor names the inbox", func() bool { return string(w.describe(firstBlock).Cursor) == "0 b10bc22ca203cc53" })
		w.seek("0 abc")
	}
}

func aTrimmedInboxSaysHowToGoOn(w *world) {
	w.inbox("arrivals", "a", "b", "c")
	trim := func(before driftproof.Seq) {
		_, err := w.client.Admin().Forced().Trim(w.ctx, "arrivals/0", before)
		w.must(err)
	}
	trim(2)
	d := w.driver(longLease)
	d.readInbox("arrivals")
	d.awaitStop(1, "driftproof pool seek parcels/block/0 --cursor 1+")
	trim(3) // as a rule of retention would
	w.seek("1+")
	w.awaitParcels("c")
}

func anInboxReaderNoticesAPartitionThatHasNoReader(w *world) {
	w.inbox("arrivals")
	w.seek("0")
	d := w.driver(longLease)
	d.readInbox("arrivals")
	w.await("the reader has begun", func() bool { return string(w.describe(firstBlock).Cursor) != "0" })
	w.must(w.client.Admin().DeletePool(w.ctx, "arrivals"))
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 2}))
	d.awaitStop(1, "they must be equal")
}

func aRecoveryMakesNoReaderSkipOrRepeat(w *world) {
	cluster, _ := w.processes(0)
	server := cluster.Servers[0]
	var err error
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: []string{server.Door}})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+server.Door)
	w.inbox("arrivals", "kept")
	server.Kill()
	goBack := w.copyFolders(server, server.Dir)
	w.must(server.Start(w.ctx))
	w.publish("arrivals", "lost")
	past := d.do(command{Op: "feed", Prefix: "arrivals"}).Position
	goBack()
	w.await("the vouch is taken", func() bool {
		return w.client.Admin().VouchWith(w.ctx, server.ID, driftproof.VouchOptions{Above: 1}) == nil
	})
	refusal := d.start(command{Op: "feed", Prefix: "arrivals", Position: past}).fails("wrong_cluster").Message
	advice := regexp.MustCompile(`the mark (\S+) .*position ([\w+/=]+)`).FindStringSubmatch(refusal)
	w.equal("whether this gives a mark and a position: "+refusal, advice != nil, true)
	atFork, err := base64.StdEncoding.DecodeString(advice[2])
	w.must(err)
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "arrivals", Shares: 1, FromNow: true}))
	w.publish("arrivals", "second", "third")

	undone := d.start(command{Op: "read", Shard: "arrivals/0", From: 3, Mark: advice[1]}).fails("wrong_cluster").Seq
	all := []string{"arrivals/0 1 kept", "arrivals/0 2 second", "arrivals/0 3 third"}
	w.equal("a feed from that position", d.do(command{Op: "feed", Prefix: "arrivals", Position: atFork}).Events, fmt.Sprint(all[undone-1:]))
	w.equal("the first reused number", d.start(command{Op: "read", Shard: "arrivals/0", From: 3}).fails("wrong_cluster").Seq, 2)
	w.equal("a read from there", d.do(command{Op: "read", Shard: "arrivals/0", From: 2}).Events, "[second third]")
	w.equal("an unchecked read", d.do(command{Op: "read", Shard: "arrivals/0", From: 3, Mark: "any"}).Events, "[third]")
	w.seek("2")
	d.readInbox("arrivals")
	w.awaitParcels("third")
	d.start(command{Op: "consume", Pool: "billing", Own: true})
	w.await("the new group has two events", func() bool { return len(d.consumed()) >= 2 })
	w.equal("its events", d.consumed(), "[arrivals/0 2 second arrivals/0 3 third]")
}
