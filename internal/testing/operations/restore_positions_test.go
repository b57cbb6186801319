package operations

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

var wayBack = regexp.MustCompile(`the mark (\S+) .*position (\S+)$`)

// ownTables is what a consumer keeps in its database: a position, and each stream's last number.
type ownTables struct {
	position []byte
	last     map[string]driftproof.Seq
}

// catchUp fails the test at an event that is out of its turn. It calls keep after each page.
func (o *ownTables) catchUp(t *testing.T, client *driftproof.Client, pageSize int, keep func()) error {
	t.Helper()
	for page, err := range client.Feed(deadline(t), driftproof.FeedOptions{Position: o.position, MaxEvents: pageSize}) {
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			if o.last[e.Shard]++; e.Seq != o.last[e.Shard] {
				t.Fatalf("event %d of %s came in place of %d", e.Seq, e.Shard, o.last[e.Shard])
			}
		}
		o.position = page.Position
		keep()
	}
	return nil
}

// goBack takes the steps of docs/operate/recovery.md for a position that has passed the fork.
func (o *ownTables) goBack(t *testing.T, client *driftproof.Client, refusal error) {
	t.Helper()
	advice := wayBack.FindStringSubmatch(refusal.Error())
	if advice == nil || !errors.Is(refusal, driftproof.ErrWrongCluster) {
		t.Fatal(refusal)
	}
	for stream, last := range o.last {
		for _, err := range client.Read(deadline(t), stream, driftproof.ReadOptions{From: last + 1, Mark: advice[1]}) {
			if lost, ok := errors.AsType[*driftproof.LostEventsError](err); ok {
				o.last[stream] = lost.First - 1
			} else {
				check(t, err)
			}
			break
		}
	}
	var err error
	o.position, err = base64.StdEncoding.DecodeString(advice[2])
	check(t, err)
}

// The consumers stop after every page: those that follow the log, and those that read it much later, across the fork.
func TestAFeedGetsEachEventOnceThroughARestoreWhereverItWas(t *testing.T) {
	t.Parallel()
	for _, storageSets := range []int{0, 1} {
		t.Run(fmt.Sprint(storageSets, " storage sets"), func(t *testing.T) { feedsThroughARestore(t, storageSets) })
	}
}

func feedsThroughARestore(t *testing.T, storageSets int) {
	old := startSets(t, local.Config{StorageSets: storageSets})
	client := old.client()
	streams := spreadShards(t, client, 4)
	for _, nodes := range old.Sets {
		old.addSet(nodes)
	}
	var stopped []ownTables
	follower := ownTables{last: map[string]driftproof.Seq{}}
	read := func(o *ownTables) {
		check(t, o.catchUp(t, client, 2, func() { stopped = append(stopped, ownTables{o.position, maps.Clone(o.last)}) }))
	}
	write := func(to *driftproof.Client) {
		for _, stream := range streams {
			put(t, to, stream, 3)
		}
	}
	write(client)
	read(&follower)
	before := len(stopped)
	file := old.backup()
	streams = append(streams, "made later")
	write(client)
	read(&follower)
	for range 4 { // each ends a window
		put(t, client, streams[0], 1)
		old.backup()
	}
	eventually(t, func() error { // so that one run has both sides of the fork
		if merged, _ := filepath.Glob(filepath.Join(old.Servers[0].Dir, "runs", "000000000001-*-L[1-9]-*")); len(merged) == 0 {
			return errors.New("the first runs have not been merged")
		}
		return nil
	})
	read(&ownTables{last: map[string]driftproof.Seq{}})
	check(t, old.Close())

	client = restore(t, file, freePort(t), nil).client()
	write(client)
	write(client)
	var refused int
	for i, o := range stopped {
		if err := o.catchUp(t, client, 0, func() {}); err != nil && i < before {
			t.Fatalf("a position from before the backup gave %v", err)
		} else if err != nil {
			refused++
			o.goBack(t, client, err)
			check(t, o.catchUp(t, client, 0, func() {}))
		}
		for _, stream := range streams {
			if info, err := client.Describe(deadline(t), stream); err != nil || o.last[stream] != info.Next-1 {
				t.Fatalf("consumer %d has had %d events of %s, which is %+v (%v)", i, o.last[stream], stream, info, err)
			}
		}
	}
	if refused == 0 {
		t.Error("no position was past the fork")
	}
}

func TestAReadGoesOnFromItsMarkAfterTwoRestores(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	var marks []string
	var file string
	for range 2 {
		put(t, c.client(), "s", 2)
		for e, err := range c.client().Read(deadline(t), "s", driftproof.ReadOptions{Last: 1}) {
			check(t, err)
			marks = append(marks, e.Mark)
		}
		if file == "" {
			file = c.backup()
		}
	}
	for range 2 {
		c = restore(t, file, freePort(t), nil, "--above", "1")
		put(t, c.client(), "s", 3)
		check(t, contains(succeeds(t, c.command("read", "s", "--from", "3", "--mark", marks[0], "--json")), `"seq":3,`))
		fails(t, c.command("read", "s", "--from", "5", "--mark", marks[1]), "numbers from 3 on")
		file = c.backup()
	}
}

func TestARestoreAndAnErasureSayWhatStaysOfTheEarlierCluster(t *testing.T) {
	t.Parallel()
	old, history := start(t, local.Config{Servers: 1}), t.TempDir()
	put(t, old.client(), "s", 2)
	check(t, os.Mkdir(filepath.Join(history, old.ID), 0o700))
	succeeds(t, old.command("archive", "attach", history))
	if said := succeeds(t, old.command("erase")); contains(said, "restored") == nil {
		t.Errorf("with no restore, it said %s", said)
	}
	file, where := old.backup(), fmt.Sprintf("%s at %q", old.ID, history)
	check(t, contains(succeeds(t, command(nil, "restore", "--check", file)), where, "archive attach"))
	second := restore(t, file, freePort(t), nil)
	third := restore(t, second.backup(), freePort(t), nil, "--above", "1")
	check(t, contains(succeeds(t, third.command("erase")), where, second.ID, "has not reached"))
	check(t, contains(succeeds(t, third.command("erase", "--resume", "--json")), `"not_reached"`, old.ID))
}

// hasAll fails the test unless the consumer goes back to the fork, and then gets every later event once.
func (o *ownTables) hasAll(t *testing.T, client *driftproof.Client, atFork map[string]driftproof.Seq, more driftproof.Seq) {
	t.Helper()
	refusal := o.catchUp(t, client, 0, func() {})
	if refusal == nil {
		t.Fatal("the position was not refused")
	} else if o.goBack(t, client, refusal); !maps.Equal(o.last, atFork) {
		t.Fatalf("the consumer has gone back to %v, and not to %v", o.last, atFork)
	}
	check(t, o.catchUp(t, client, 0, func() {}))
	for stream, last := range atFork {
		if o.last[stream] != last+more {
			t.Errorf("it has had %d events of %s, and not %d", o.last[stream], stream, last+more)
		}
	}
}

func TestARestoreNamesTheLostEventsOfStreamsThatWereTrimmedWhole(t *testing.T) {
	t.Parallel()
	old, o := start(t, local.Config{Servers: 1}), ownTables{last: map[string]driftproof.Seq{}}
	atFork := map[string]driftproof.Seq{"quiet": 4, "busy": 4, "trimmed-later": 4}
	for stream := range atFork {
		put(t, old.client(), stream, 4)
	}
	check(t, o.catchUp(t, old.client(), 0, func() {}))
	succeeds(t, old.command("trim", "quiet", "--all"))
	succeeds(t, old.command("trim", "busy", "--all"))
	file := old.backup()
	put(t, old.client(), "busy", 2)
	put(t, old.client(), "trimmed-later", 2)
	check(t, o.catchUp(t, old.client(), 0, func() {}))
	c := restore(t, file, freePort(t), nil)
	succeeds(t, c.command("trim", "trimmed-later", "--all"))
	for stream := range atFork {
		put(t, c.client(), stream, 5)
	}
	o.hasAll(t, c.client(), atFork, 5)
}

func TestAFeedGetsEachEventOnceWhenARestoreIsDoneAgain(t *testing.T) {
	t.Parallel()
	old, o := start(t, local.Config{Servers: 1}), ownTables{last: map[string]driftproof.Seq{}}
	write := func(c *driftproof.Client) { put(t, c, "a", 3); put(t, c, "b", 3) }
	write(old.client())
	earlier := old.backup()
	write(old.client())
	later := old.backup()
	first := restore(t, later, freePort(t), nil).client()
	write(first)
	check(t, o.catchUp(t, first, 0, func() {}))
	for i, file := range []string{later, earlier} {
		client, kept := restore(t, file, freePort(t), nil, "--above", "1").client(), driftproof.Seq(6-3*i)
		write(client)
		o.hasAll(t, client, map[string]driftproof.Seq{"a": kept, "b": kept}, 3)
	}
}
