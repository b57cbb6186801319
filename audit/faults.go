//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// track strikes with one fault after another. Up to four run at once: on servers, storage sets, gateways and workers.
// The seed fixes each track's choices, but not how they interleave nor who leads.
type track struct {
	*cluster
	rng *rand.Rand
	// set is the storage set that the next fault strikes, or nil if it strikes the servers.
	set *storageSet
}

// peers are the servers or storage nodes that keep copies for each other.
func (t *track) peers() []*process {
	if t.set != nil {
		return t.set.nodes
	}
	return t.servers
}

// fault strikes its victims, and has undone itself when it returns.
type fault struct {
	name   string
	strike func(t *track, victims []*process)
}

var processFaults = []fault{
	{"kill", func(t *track, v []*process) { t.restart(syscall.SIGKILL, v) }},
	{"terminate", func(t *track, v []*process) { t.restart(syscall.SIGTERM, v) }},
	{"pause", (*track).pause},
	{"cut", func(t *track, v []*process) { t.cut(v, t.all(), true, true) }},
	{"mute", func(t *track, v []*process) { t.cut(v, t.all(), true, false) }},
	{"deafen", func(t *track, v []*process) { t.cut(v, t.all(), false, true) }},
	{"reset", (*track).reset},
	{"wild-clock", (*track).wildClock},
	{"slow-link", (*track).slowLink},
	{"starve", (*track).starve},
}

// copyFaults strike the servers and the nodes of a storage set alike.
var copyFaults = append([]fault{
	{"amnesia", (*track).amnesia},
	{"blackout", (*track).blackout},
	{"unequal-copies", (*track).unequalCopies},
	{"rolling-wipe", (*track).rollingWipe},
	{"freeze-all", (*track).freezeAll},
	{"empty-disk", func(t *track, v []*process) { t.swapDisks(v, (*track).emptyDisk) }},
	{"old-disk", func(t *track, v []*process) { t.swapDisks(v, (*track).oldDisk) }},
	{"damaged-disk", func(t *track, v []*process) { t.swapDisks(v, (*track).damageDisk) }},
	{"partition", func(t *track, v []*process) { t.cut(v, t.peers(), true, true) }},
}, processFaults...)

var serverFaults = append([]fault{
	{"vouch", (*track).vouch},
	{"erase", (*track).erase},
	{"bridge", func(t *track, v []*process) { t.cut(v[:1], t.pick(t.servers, len(t.servers)/2+1), true, true) }},
	{"transfer", func(t *track, v []*process) {
		_, _ = t.driftproof("member", "transfer", fmt.Sprint(v[0].id), "--no-discovery")
	}},
	{"replace", func(t *track, v []*process) { t.changeServer(v[0], "replace") }},
	{"add-remove", func(t *track, v []*process) { t.changeServer(v[0], "add", "remove") }},
	{"remove-add", func(t *track, v []*process) { t.changeServer(v[0], "remove", "add") }},
}, copyFaults...)

// deal deals the faults like cards, so that each comes once before any comes twice.
func (t *track) deal(faults []fault) (next func() fault) {
	var deck []int
	return func() fault {
		if len(deck) == 0 {
			deck = t.rng.Perm(len(faults))
		}
		f := faults[deck[0]]
		deck = deck[1:]
		return f
	}
}

func (t *track) strike(f fault, victims []*process) {
	t.note("%s %v", f.name, names(victims...))
	f.strike(t, victims)
}

// play strikes gateways or workers until ctx ends.
func (t *track) play(ctx context.Context, from []*process) {
	for next := t.deal(processFaults); sleep(ctx, between(t.rng, 100, 800)); {
		t.strike(next(), t.pick(from, 1+t.rng.IntN(len(from)/2)))
	}
}

// playRounds strikes the servers and a storage set at once, and then lets the cluster recover, until ctx ends or the rounds are over.
func (c *cluster) playRounds(ctx context.Context, seed uint64, rounds int, onServers, onSets []fault) error {
	servers, sets := c.track(seed, "servers"), c.track(seed, "sets")
	nextOnServers, nextOnSets := servers.deal(onServers), sets.deal(onSets)
	for ; rounds > 0 && sleep(ctx, between(servers.rng, 100, 800)); rounds-- {
		var round sync.WaitGroup
		var first, second fault
		if len(onServers) > 0 {
			first = nextOnServers()
			round.Go(func() { servers.strike(first, servers.minority()) })
		}
		// An old disk that came back while an erasure is being checked would rightly hold erased events for a while.
		if len(onSets) > 0 && first.name != "erase" {
			second, sets.set = nextOnSets(), c.sets[sets.rng.IntN(len(c.sets))]
			round.Go(func() { sets.strike(second, sets.pick(sets.peers(), 1)) })
		}
		round.Wait()
		if err := c.awaitHealth(); err != nil {
			return fmt.Errorf("after %q on the servers and %q on a set: %w", first.name, second.name, err)
		}
		if c.spoiled.Swap(false) {
			c.awaitRepair()
		}
	}
	return nil
}

func (c *cluster) track(seed uint64, name string) *track {
	return &track{cluster: c, rng: random(seed, name)}
}

// meanwhile runs an operator's work while one of the nodes suffers a fault, or all of them are killed.
func (t *track) meanwhile(nodes []*process, work func()) {
	var operator sync.WaitGroup
	delay := between(t.rng, 0, 200)
	operator.Go(func() {
		time.Sleep(delay)
		work()
	})
	time.Sleep(between(t.rng, 0, 400))
	if t.rng.IntN(4) == 0 {
		t.note("meanwhile kill %v", names(nodes...))
		t.restart(syscall.SIGKILL, nodes)
	} else {
		f, victim := processFaults[t.rng.IntN(len(processFaults))], t.pick(nodes, 1)
		t.note("meanwhile %s %v", f.name, names(victim...))
		f.strike(t, victim)
	}
	operator.Wait()
}

func (t *track) note(format string, args ...any) {
	t.rec.add(entry{Kind: kindFault, Note: fmt.Sprintf(format, args...)})
}

func (t *track) pick(from []*process, count int) (picked []*process) {
	for _, i := range t.rng.Perm(len(from))[:count] {
		picked = append(picked, from[i])
	}
	return picked
}

// minority picks servers, more often than not with the leader among them.
func (t *track) minority() []*process {
	picked := t.pick(t.servers, 1+t.rng.IntN(len(t.servers)/2))
	if leader := t.leader(); t.rng.IntN(2) == 0 && !slices.Contains(picked, leader) {
		picked[0] = leader
	}
	return picked
}

func without(all, some []*process) []*process {
	return slices.DeleteFunc(slices.Clone(all), func(p *process) bool { return slices.Contains(some, p) })
}

// linger lets a fault last, for less than a worker's lease or for longer.
func (t *track) linger() { time.Sleep(between(t.rng, 200, 3500)) }

func (t *track) restart(signal syscall.Signal, victims []*process) {
	stop(signal, victims...)
	time.Sleep(between(t.rng, 0, 1500))
	start(victims...)
}

// longFault outlasts the 3 s in which work should leave a slow node, and stays below readyLag.
const longFault = 4 * time.Second

func freeze(victims []*process) (resume func()) {
	send := func(signal syscall.Signal) {
		for _, p := range victims {
			p.signal(signal)
		}
	}
	send(syscall.SIGSTOP)
	return func() { send(syscall.SIGCONT) }
}

func (t *track) pause(victims []*process) {
	defer freeze(victims)()
	t.linger()
}

// freezeAll pauses all servers, or all nodes of a set, three times. Clients then give up on one door after another.
func (t *track) freezeAll([]*process) {
	for range 3 {
		t.pause(t.peers())
		time.Sleep(between(t.rng, 500, 1500))
	}
}

// starve lets the victims run for only a tenth of the time, in slices too short for them to count as silent.
func (t *track) starve(victims []*process) {
	for began := time.Now(); time.Since(began) < longFault; time.Sleep(10 * time.Millisecond) {
		resume := freeze(victims)
		time.Sleep(90 * time.Millisecond)
		resume()
	}
}

func (t *track) slowLink(victims []*process) {
	defer t.net.slow(names(victims...), between(t.rng, 20, 80))()
	time.Sleep(longFault)
}

// cut stops what the victims send to the others, or hear from them, or both.
func (t *track) cut(victims, others []*process, send, hear bool) {
	inside, outside := names(victims...), names(without(others, victims)...)
	if send {
		defer t.net.cut(inside, outside)()
	}
	if hear {
		defer t.net.cut(outside, inside)()
	}
	t.linger()
}

func (t *track) reset(victims []*process) {
	for range 5 {
		for _, p := range victims {
			t.net.reset(p.name)
		}
		time.Sleep(between(t.rng, 10, 200))
	}
}

func (c *cluster) setClock(p *process, args ...string) {
	if _, err := c.driftproof(append([]string{"clock", p.clock}, args...)...); err != nil {
		log.Fatal(err)
	}
}

// drift leaves clocks at an edge of the bound, mostly the dangerous one, with their wall times hours off.
func (t *track) drift(processes ...*process) {
	var setting sync.WaitGroup
	for _, p := range processes {
		rate := -0.1
		if slices.Contains(t.machines, p) != (t.rng.IntN(4) == 0) {
			rate = 0.1
		}
		offset := fmt.Sprintf("--offset=%dh", t.rng.IntN(13)-6)
		setting.Go(func() { t.setClock(p, "--thaw", fmt.Sprint("--rate=", rate), offset) })
	}
	setting.Wait()
}

// wildClock takes clocks outside the bound. Half of the time it also cuts the victims off, so that a holder
// goes on believing in a lease that has moved, and a leader in its office.
func (t *track) wildClock(victims []*process) {
	settings := []string{"--freeze", "--freeze", "--rate=-0.9", "--rate=1", "--step-all=1h", "--step-all=-20s"}
	began := now()
	for _, p := range victims {
		setting := settings[t.rng.IntN(len(settings))]
		t.note("clock of %s %s", p.name, setting)
		t.setClock(p, setting)
	}
	isolated := t.rng.IntN(2) == 0
	t.cut(victims, t.all(), isolated, isolated)
	time.Sleep(300 * time.Millisecond)
	for _, p := range victims {
		t.drift(p)
		t.rec.add(entry{Kind: kindWild, Began: began, Note: p.name})
	}
}
