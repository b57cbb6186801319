package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestReadersAreToldWhatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Gateways: 1})
	client := c.clientAt(c.Gateways[0])
	put(t, client, "s", 1)
	put(t, client, "trimmed", 1)
	goBack := c.image()
	put(t, client, "s", 2)
	put(t, client, "trimmed", 1)
	lastMark := func(shard string) string {
		var last struct{ Mark string }
		check(t, json.Unmarshal([]byte(succeeds(t, c.command("read", shard, "--last", "1", "--json"))), &last))
		return last.Mark
	}
	mark, trimmedMark := lastMark("s"), lastMark("trimmed")
	api := pbconnect.NewDriftproofClient(http.DefaultClient, "http://"+c.Gateways[0].Door)
	pages, err := api.Follow(deadline(t), &pb.ReadRequest{Shard: "s", From: 4, Mark: mark})
	if check(t, err); !pages.Receive() {
		t.Fatal(pages.Err())
	}
	defer pages.Close()

	goBack(c.Servers...)
	c.vouchWithAllAnswering()
	appending := c.command("append", "other") // its timeout is shorter than the wait for the old leases
	appending.Stdin = strings.NewReader("a\n")
	check(t, contains(succeeds(t, appending), "1\n"))
	put(t, client, "s", 3)
	for pages.Receive() {
		if len(pages.Msg().GetEvents()) > 0 {
			t.Fatalf("the follower got %v", pages.Msg())
		}
	}
	if code := connect.CodeOf(pages.Err()); code != connect.CodeFailedPrecondition && code != connect.CodeUnavailable { // it gives up in a long outage
		t.Errorf("the follower ended with %v", pages.Err())
	}
	fails(t, c.command("read", "s", "--from", "4", "--mark", mark), "read on from 2")
	fails(t, c.command("read", "s", "--from", "4", "--mark", mark[1:]), "is not a mark")
	if _, text := c.http(c.Gateways[0], "POST /driftproof.v1.Driftproof/Read", fmt.Sprintf(`{"shard": "s", "from": 3, "stale": true, "mark": %q}`, mark),
		"Content-Type", "application/json"); !strings.Contains(text, "read on from 2") {
		t.Errorf("a stale read gave %s", text)
	}

	// The reader's last event and the one that took its number are both trimmed, so only the note of the recovery says where the two parted.
	put(t, client, "trimmed", 2)
	succeeds(t, c.command("trim", "trimmed", "--before", "3", "--mark", "any"))
	fails(t, c.command("read", "trimmed", "--from", "3", "--mark", trimmedMark), "numbers from 2 on", "read on from 2")
}

// The servers go back with their witnesses and records, so only the gateway knows better.
func TestAGatewayThatHasSeenMoreHaltsTheCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1})
	server, client := c.Servers[0], c.clientAt(c.Gateways[0])
	lease, err := client.Acquire(deadline(t), "s")
	check(t, err)
	server.Kill()
	copies := map[string]string{server.Dir: t.TempDir(), server.WitnessDir: t.TempDir(), c.RecordDir(): t.TempDir()}
	for folder, old := range copies {
		check(t, os.CopyFS(old, os.DirFS(folder)))
	}
	check(t, server.Start(deadline(t)))
	_, err = lease.Append(nil, []byte("lost"))
	server.Kill()
	for folder, old := range copies {
		check(t, errors.Join(err, os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(old))))
	}
	check(t, server.Start(deadline(t)))
	admin := c.clientAt(server).Admin()
	eventually(t, func() error {
		status, err := admin.Status(deadline(t))
		return errors.Join(err, contains(fmt.Sprint(status.Health, status.Reasons), "down", "the gateway "+c.Gateways[0].Door+" has seen a commit"))
	})
	succeeds(t, command(c.env(), "member", "vouch", "1", "--accept-risk", "--above", "1", "--longest-lease", "0s", "--addr", c.Gateways[0].Door, "--no-discovery"))
	next, err := client.Acquire(deadline(t), "s")
	if check(t, err); !errors.Is(lease.Err(), driftproof.ErrLost) || next.Token() <= lease.Token() {
		t.Errorf("token %d came after token %d, whose lease has the error %v", next.Token(), lease.Token(), lease.Err())
	}
}

// An unfinished backup has left a run that ends before the fork. It has the right digests, but lacks what a lost entry trimmed.
func TestABackupBuildsOnNothingPastAFork(t *testing.T) {
	c := startSets(t, local.Config{})
	putNoise(t, c.client(), "s", 5, 1<<10)
	kept := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	c.mustAdd(inMemory(kept), false)
	putNoise(t, c.client(), "s", 5, 1<<10)
	c.backup() // which ends a run
	goBack := c.image()
	succeeds(t, c.command("trim", "s", "--all"))
	unfinish := func(folder *disk.Mem) {
		killed := meddling{put: func(name string, _ []byte, store func() error) error {
			if strings.HasSuffix(name, ".state") {
				return errors.New("the command was killed")
			}
			return store()
		}}
		if _, err := killed.in(folder).Add(deadline(t), c.ID, false, []backup.Source{c.source(nil)}); err == nil {
			t.Fatal("the backup ended")
		}
	}
	past := kept.Clone()
	unfinish(past)
	runs := named(past, ".run")
	check(t, past.Remove(runs[len(runs)-1])) // the one that ends at its own cut

	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	c.healthy()
	if added := c.mustAdd(inMemory(kept), false); added.Diverged || !strings.HasPrefix(added.Mark, epochOf(c)) {
		t.Errorf("after a backup that the recovery has kept came %+v", added)
	}
	if added := c.mustAdd(inMemory(past), false); !added.Diverged {
		t.Errorf("after runs from past the fork came %+v", added)
	}
	restorable(t, past)

	// What a backup leaves unfinished in the new epoch counts for the next.
	unfinish(past)
	if added := c.mustAdd(inMemory(past), false); added.Diverged || len(named(past, added.Mark)) > 0 {
		t.Errorf("after unfinished runs of the same epoch came %+v, with the files %v", added, past.Files())
	}
}

func epochOf(c cluster) string {
	for event, err := range c.client().Read(deadline(c.t), "s", driftproof.ReadOptions{}) {
		check(c.t, err)
		return event.Mark[:16]
	}
	return "no event"
}
