package conformance

import (
	"fmt"
	"math"
	"strconv"

	"github.com/driftproof/driftproof"
)

func (d *driver) cursorIs(shard, cursor string) {
	d.world.Helper()
	d.world.equal("the cursor", string(d.world.describe(shard).Cursor), cursor)
}

// saveUnheard returns once the service has stored a save, and the client cannot have heard so.
func (d *driver) saveUnheard(shard, cursor string) call {
	d.hold(replies)
	unheard := d.append(shard, cursor)
	d.world.await("the save is stored", func() bool { return string(d.world.describe(shard).Cursor) == cursor })
	return unheard
}

func aCursorIsSavedWithNoEvent(w *world) {
	d := w.driver(longLease)
	token := d.acquire("dock").Token
	d.append("dock", "").fails("invalid not_stored")
	w.equal("the number after a save", d.append("dock", "c1").succeeds().Seq, 1)
	d.cursorIs("dock", "c1")
	d.append("dock", "", "no cursor").fails("invalid not_stored")

	unheard := d.saveUnheard("dock", "c2")
	for i, events := range [][]string{nil, {"a"}, nil, nil} {
		d.do(command{Op: "send", Shard: "dock", Cursor: fmt.Sprint("c", 3+i), Events: events})
	}
	d.reset()
	unheard.succeeds()
	w.equal("the flush", d.do(command{Op: "flush", Shard: "dock"}).Next, 2)
	d.cursorIs("dock", "c6")

	stored := d.saveUnheard("dock", "c7")
	d.hold(everything)
	d.do(command{Op: "send", Shard: "dock", Cursor: "never arrives"})
	w.must(w.client.Admin().Revoke(w.ctx, "dock", token))
	d.reset()
	stored.succeeds()
	d.start(command{Op: "flush", Shard: "dock"}).fails("lost not_stored")
	// This waits 1.1 lease times, as after any revoke, unless the first client happened to release the shard when its append was fenced.
	next := w.driver(longLease).acquire("dock")
	w.equal("the next grant", []any{next.Next, next.Cursor, w.text("dock")}, "[2 c7 [a]]")
}

func aWorkerTakesOnlyItsOwnKind(w *world) {
	w.pool(4, 1)
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "blocks", Shards: 4, Partitions: 1}))
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "group", Shares: 1}))
	d := w.driver(longLease)
	kinds := map[string]string{"work": "scans", "work_blocks": "blocks", "consume": "group"}
	for op, own := range kinds {
		for _, pool := range kinds {
			if pool != own {
				d.start(command{Op: op, Pool: pool}).fails("invalid")
			}
		}
	}
	working := d.start(command{Op: "work_blocks", Pool: "blocks", Items: 1, Shift: 3})
	w.await("the handler has tried a shard outside its block", func() bool { return len(d.confirmations()) > 0 })
	d.stopWork(working)
	w.equal("the refusal", d.confirmations()[0].Error, "invalid")
	d.cursorIs("blocks/block/0", "")
}

// Clocks run at both ends of the drift bound.
var wrongRates = [3]string{"DRIVER_CLOCK_RATE=1.1", "DRIVER_CLOCK_RATE=0.9", "DRIVER_CLOCK_RATE=0.9"}

func blocksStoreEachItemOnceThroughFaults(w *world) {
	const blocks, size = 8, 5
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "scans", Shards: blocks * size, Partitions: blocks}))
	drivers := w.workThroughFaults(command{Op: "work_blocks", Pool: "scans", Items: math.MaxInt32}, blocks, wrongRates)

	tokens := map[string][]driftproof.Token{} // of each position's batch, or 0 if it had no items
	for block := range blocks {
		name := fmt.Sprint("scans/block/", block)
		position, err := strconv.Atoi(string(w.describe(name).Cursor))
		w.must(err)
		tokens[name] = make([]driftproof.Token, position+1)
		var left [size][]driftproof.Event
		for i := range left {
			left[i] = w.events(fmt.Sprint("scans/", block*size+i))
		}
		var token driftproof.Token
		for n := 1; n <= position; n++ {
			for i := range n % 3 {
				events := &left[(n+i)%size]
				if len(*events) == 0 || string((*events)[0].Data) != fmt.Sprint("scan ", n) {
					w.Fatalf("%s is at %d, and scan %d is not next in its shard %d", name, position, n, (n+i)%size)
				}
				got := (*events)[0].Token
				if got < token || i > 0 && got != token {
					w.Fatalf("%s holds scan %d under token %d after %d", name, n, got, token)
				}
				token, tokens[name][n], *events = got, got, (*events)[1:]
			}
		}
		w.equal("the events past the position of "+name, left, [size][]driftproof.Event{})
	}
	for _, d := range drivers {
		for _, r := range d.confirmations() {
			n, of := int(r.Next)-1, tokens[r.Stored]
			if n%10 != 0 || n >= len(of) || of[n] != 0 && of[n] != r.Token {
				w.Fatalf("token %d of %s was told that position %d is its own and is stored, and it is not", r.Token, r.Stored, n)
			}
		}
	}
}
