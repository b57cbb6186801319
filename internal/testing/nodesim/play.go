package nodesim

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

// play is one run: load with faults, recovery, and a last look at everything.
func (w *world) play() {
	ctx, s, d := context.Background(), w.setup, newDice(w.seed, "play")
	var endStorm, endLoad func()
	w.stormy, endStorm = context.WithCancel(ctx)
	w.loaded, endLoad = context.WithCancel(ctx)
	monitored, endMonitor := context.WithCancel(ctx)
	w.archive = newDrive(d)
	w.cluster = w.found("server", s.Servers, s.Gateways, nil)
	if slices.Contains(s.Faults, "detour") {
		w.stranger = w.found("stranger", 1, 0, nil)
	}
	go w.cluster.monitor(monitored)
	var c *driftproof.Client
	w.within("the first pool", func() {
		c = w.cluster.connect(ctx, w.observer, driftproof.Config{})
		w.must(c.Admin().PutPool(ctx, driftproof.Pool{Name: pool, Shards: poolShards, RebalanceDelay: 300 * time.Millisecond}), "making the pool")
		w.makeBlocks(d, c)
		w.must(c.Admin().PutGroup(ctx, driftproof.Group{Name: groupName, Shares: groupShares, RebalanceDelay: 300 * time.Millisecond}), "making the group")
		if s.Publishes {
			w.makeInbox(c)
		}
		founder := operator{w: w, p: w.observer, c: c, dice: d}
		for _, size := range s.Sets {
			founder.addSet(size)
		}
	})

	for i := range s.Workers {
		w.newWorker(i + 1)
	}
	var producers sync.WaitGroup
	if s.Publishes {
		producers.Go(func() { w.produce("producer1") })
		producers.Go(func() { w.produce("producer2") })
		producers.Go(func() { w.produceSeldom("producer3") })
	}
	w.group = w.startGroup()
	followed := pick(d, allShards...)
	go w.follow(followed)
	go w.browse()
	feed := w.newConsumer("consumer", driftproof.FeedOptions{Prefix: pick(d, "", "", "named/"), Shares: pick(d, 1, 1, 3), SkipTrimmed: true})
	feedProcess, feedClient := w.newClient(feed.name)
	w.spawn("the consumer to rest", func() { feed.run(w.stormy, feedProcess, feedClient) })
	w.startOperators()
	if s.AttachesArchive || s.MovesArchive {
		w.operate("the archive's operator", operator.moveArchive)
	}
	go storm{w, newDice(w.seed, "storm")}.rage()
	if s.Chains {
		go storm{w, newDice(w.seed, "chains")}.rageInChains()
	}
	if s.Misleads {
		go storm{w, newDice(w.seed, "archive")}.mislead()
	}
	early := d.upTo(s.Length)
	if w.sleep(early); s.LosesLog {
		w.spawn("the logs to be copied", w.copyLogs)
	}
	w.sleep(s.Length - early)

	endStorm()
	w.calm()
	w.spawn("the cluster to be healthy", w.awaitHealth)
	w.settle()
	if s.MovesArchive {
		w.within("the archive's move to end", func() { w.awaitMove(c) })
	}
	w.checkStaysWhole()
	if s.Hardship != "" {
		w.within("the cluster to be healthy before a hardship", w.awaitHealth)
		hardships[s.Hardship](w, newDice(w.seed, "hardship"))
		w.within("the cluster to be healthy after a hardship", w.awaitHealth)
	}
	if s.Misleads && !s.Deletes {
		w.within("the cluster to be healthy before a node leaves", w.awaitHealth)
		w.returnWithLastCopy(newDice(w.seed, "last copy"))
		w.within("the cluster to be healthy after its return", w.awaitHealth)
	}
	if s.Overlaps {
		w.overlapChanges(newDice(w.seed, "overlap"))
	}
	if s.Outgrows {
		w.outgrow(newDice(w.seed, "growth"))
	}
	if s.Relapses {
		w.relapse(newDice(w.seed, "relapse"))
	}
	// An operator may have turned a worker's door off only now, and a worker that stops while it has none gives up.
	for _, k := range w.workers {
		k.appended = w.await(k.name + " to append after the last command")
	}
	w.settle()
	w.notef("the load ends")
	for _, k := range w.workers {
		k.stopped = w.await(k.name + " to stop")
	}
	endLoad()
	w.spawn("the producers to stop", producers.Wait)
	w.spawn("the cluster to be healthy after the load", w.awaitHealth)
	w.settle()

	if s.Restarts {
		w.restartAll(d)
	}
	if s.Archive {
		w.within("the archive to be put back from a copy", func() { w.putArchiveBack(newDice(w.seed, "archive's copy"), c) })
		w.within("the cluster to be healthy with that copy", w.awaitHealth)
	}
	var erased map[string]bounds
	if s.Deletes {
		checkLocators := w.watchLocators()
		w.within("an erasure", func() { erased = w.eraseAndSearch(d, c) })
		checkLocators()
		w.within("the cluster to be healthy after the erasure", w.awaitHealth)
	}
	w.locked(func() { w.readingBack = true })
	w.within("the streams' ends", func() { w.noteGrowth(c) })
	w.within("a last append to each shard", func() { w.appendToAll(d, c) })
	w.within("a last append to each block", func() { w.appendToBlocks(d, c) })
	w.ledger.judge()
	if s.Publishes {
		w.within("a read of the inbox", func() { w.checkInbox(c) })
	}
	w.spawn("the consumer to finish", func() { feed.finish(feedClient) })
	w.spawn("the group to finish", w.group.catchUp)
	w.spawn("the follower to finish", func() {
		for end := w.ledger.bounds()[followed].end; ; w.sleep(50 * time.Millisecond) {
			if next, _ := w.followed.Load(followed); next == end {
				return
			}
		}
	})
	w.spawn("a new consumer to finish", func() { w.newConsumer("a new consumer", driftproof.FeedOptions{Shares: 1}).finish(c) })
	for _, n := range w.cluster.serversNow() {
		w.spawn("a read of all that "+n.name+" holds", func() {
			local := w.cluster.connect(ctx, w.observer, driftproof.Config{Addrs: []string{n.addr(doorPort)}, NoDiscovery: true, LocalReads: true})
			for _, shard := range allShards {
				w.read(ctx, "a reader of "+n.name, local, shard, driftproof.ReadOptions{}, nil)
			}
		})
	}
	w.settle()
	w.within("a backup with no fault", func() { w.insistOnBackup(d, w.cluster.serversNow()) })
	w.insistOnAdding(newDice(w.seed, "last backup"))
	w.pruneAndSearch(newDice(w.seed, "last prune"), erased)
	w.within("the servers to agree", func() {
		for err := w.cluster.verify(ctx, c); err != nil; err = w.cluster.verify(ctx, c) {
			if w.notef("verify: %v", err); !w.cluster.everHarmed() {
				w.must(err, "comparing servers whose disks were never harmed")
			}
			w.sleep(time.Second)
		}
	})
	w.locked(func() {
		for _, h := range w.clients {
			h.process.kill(true)
		}
	})
	if s.LosesEvents {
		w.loseEvents(d, c, feed)
	}
	endMonitor()
	if s.Restoring {
		w.restore(d)
	} else if w.oldLogs != nil {
		w.loseLogs(d)
	}
}

func (w *world) startOperators() {
	s := w.setup
	w.operate("operator", operator.revoke, operator.transfer, operator.changePool, operator.scrape)
	w.operate("inspector", operator.describeBlock)
	w.operate("typist", operator.mistypePool)
	if s.Subjects {
		w.operate("finder", operator.findSubject)
	}
	if s.Vouches {
		w.operate("voucher", operator.vouch)
	}
	if s.HTTP {
		w.operate("script", operator.appendOverHTTP)
	}
	if s.Deletes {
		w.operate("trimmer", operator.trim, operator.trim, operator.trim, operator.trimMost)
		w.keepRules()
		w.operate("eraser", operator.erase)
	}
	if s.Moves {
		w.operate("mover of slots", operator.moveSlots)
		w.operate("occasional writer", operator.appendSeldom)
	}
	if s.Adopts {
		w.spawn("the pool of blocks to grow", w.growBlocks)
	}
	if s.Empties {
		w.operate("keeper of disks", operator.emptyInTurn)
	}
	if s.Keys {
		w.operate("keeper of keys", operator.revokeKey)
	}
	if s.Upgrades {
		w.spawn("the upgrade to finish", func() { w.newOperator("upgrader").upgrade() })
	}
	if s.Reshapes {
		w.operate("keeper of members", operator.reshape)
	}
	if s.ChangesSets {
		w.operate("keeper of sets", operator.changeSets)
	}
	if s.Restoring || s.BacksUp {
		w.operate("keeper of backups", operator.backUp)
		w.startRepository()
	}
}

// calm waits until every fault has been undone.
func (w *world) calm() {
	var left time.Duration
	w.locked(func() {
		left = w.calmAt - w.now()
		for _, h := range w.net.hosts {
			h.lag = 0
		}
	})
	w.sleep(max(left, 250*time.Millisecond))
	w.notef("the faults have ended")
}

// restartAll has every node that holds events replay what its disk has, at the same time as all the others.
func (w *world) restartAll(d dice) {
	w.sleep(d.upTo(3 * time.Second))
	w.locked(func() {
		s, power, slow := storm{w, d}, d.chance(0.5), d.upTo(time.Millisecond, 3*time.Second)
		for _, n := range s.victims() {
			n.data.slowUntil = w.now() + slow
			n.kill(power)
		}
	})
	w.within("the cluster to be healthy after a restart of all", w.awaitHealth)
}

func (w *world) awaitHealth() {
	began := w.now()
	operator{w: w}.awaitStatus(func(s driftproof.Status) bool {
		return w.cluster.askedAt >= began && s.Health == driftproof.Healthy && len(s.Members) == len(w.cluster.servers()) && len(w.cluster.harmed) == 0
	})
}

// checkStaysWhole requires that load alone does not make the status say that a node lacks events.
func (w *world) checkStaysWhole() {
	if slices.Contains(w.setup.Faults, "failed sync") { // one may be yet to come
		return
	}
	w.awaitHeldPackets() // a node may rightly lack a bundle that is still on its way
	w.within("the cluster to be healthy after the last command", w.awaitHealth)
	for range 4 {
		w.sleep(300 * time.Millisecond)
		w.locked(func() {
			if reasons := strings.Join(w.cluster.status.Reasons, "; "); strings.Contains(reasons, "is copying") {
				w.noteGoroutines()
				w.failf("with no fault, the status says: %s", reasons)
			}
		})
	}
}

func (c *cluster) everHarmed() (harmed bool) {
	c.w.locked(func() { harmed = c.harms > 0 })
	return harmed
}

// appendToAll takes every shard, which shows what became of each append that had no answer.
func (w *world) appendToAll(d dice, c *driftproof.Client) {
	ctx, began := context.Background(), w.ledger.now()
	take := func(l *driftproof.Lease) {
		w.ledger.granted(l, began)()
		w.must(w.appendSome(d, l), "appending with no fault")
	}
	granted := make(chan *driftproof.Lease, len(leasedShards))
	s, err := w.newSession(c, driftproof.SessionConfig{Lease: time.Minute, Hooks: driftproof.Hooks{Granted: func(l *driftproof.Lease) { granted <- l }}})
	w.must(err, "opening the last session")
	w.must(s.Join(ctx, pool), "joining the pool")
	w.must(s.Queue(leasedShards[poolShards:]...), "queueing")
	for range leasedShards {
		take(<-granted)
	}
	w.must(s.Close(ctx), "closing the last session")
}
