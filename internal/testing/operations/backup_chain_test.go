package operations

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

var addedBackup = regexp.MustCompile(`Added backup (\S+), by copying (\d+) bytes`)

func (c cluster) backupTo(repository string) (id string, copied int) {
	c.t.Helper()
	added := addedBackup.FindStringSubmatch(succeeds(c.t, command(append(c.env(), bucketKeys()...), "backup", "--to", repository, "--new-folder")))
	copied, err := strconv.Atoi(added[2])
	check(c.t, err)
	return added[1], copied
}

type listedBackup struct {
	ID, Problem   string
	Bytes         int
	BeforeErasure bool `json:"before_erasure"`
}

func (c cluster) listBackups(repository string) (all []listedBackup) {
	c.t.Helper()
	for line := range strings.Lines(succeeds(c.t, c.offline("backups", "list", repository, "--json"))) {
		var b listedBackup
		check(c.t, json.Unmarshal([]byte(line), &b))
		all = append(all, b)
	}
	return all
}

// bucketKeys passes on those of the test's own S3 server, if it has one.
func bucketKeys() []string {
	if os.Getenv("DRIFTPROOF_TEST_ARCHIVE") == "" {
		return nil
	}
	return []string{"AWS_ACCESS_KEY_ID=" + os.Getenv("AWS_ACCESS_KEY_ID"), "AWS_SECRET_ACCESS_KEY=" + os.Getenv("AWS_SECRET_ACCESS_KEY")}
}

// offline prepares a command that needs no cluster, but may need a bucket's keys.
func (c cluster) offline(args ...string) *exec.Cmd { return command(bucketKeys(), args...) }

// putNoise appends events that do not compress, and so can be counted and looked for. It returns the last.
func putNoise(t *testing.T, client *driftproof.Client, shard string, events, size int) (event []byte) {
	t.Helper()
	lease, err := client.Acquire(deadline(t), shard)
	check(t, err)
	for range events {
		event = make([]byte, size)
		_, _ = rand.Read(event)
		check(t, lease.Send(deadline(t), nil, event))
	}
	check(t, lease.Release(deadline(t)))
	return event
}

func folderHolds(t *testing.T, dir string, event []byte) bool {
	files, err := os.ReadDir(dir)
	check(t, err)
	for _, f := range files {
		if bytes.Contains([]byte(readFile(t, filepath.Join(dir, f.Name()))), event[8:40]) {
			return true
		}
	}
	return false
}

// It runs every block of commands in docs/operate/backup.md, in the page's order.
func TestTheStepsOfTheBackupPage(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 3})
	shards := spreadShards(t, c.client(), 4)
	busy := c.load(8, shards...)
	for _, nodes := range c.Sets {
		c.addSet(nodes)
	}
	busy.advance(200)

	dir, port := t.TempDir(), freePort(t)
	repository, restored := filepath.Join(dir, "backups"), filepath.Join(dir, "large2")
	replace := []string{"/mnt/backups", repository, "/var/lib/driftproof", filepath.Join(restored, "data"), "--defer-events", "--defer-events --data-dir " + filepath.Join(restored, "data")}
	hosts := strings.Fields("db1 db2 db3 st1 st2 st3 st4 st5 st6")
	for i, host := range hosts {
		replace = append(replace, host, fmt.Sprintf("127.0.0.1:%d", port+i))
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readFile(t, "../../../docs/operate/backup.md"), -1)
	follow := func(about string) (out string) {
		t.Helper()
		check(t, contains(blocks[0][1], about))
		for line := range strings.Lines(strings.NewReplacer(replace...).Replace(blocks[0][1])) {
			cmd := c.command(strings.Fields(line)[1:]...)
			cmd.Dir = dir
			out += succeeds(t, cmd)
		}
		blocks = blocks[1:]
		return out
	}

	secret := putNoise(t, c.client(), "secret", 1, 4<<10)
	fails(t, c.command("backup", "--to", repository), "--new-folder")
	succeeds(t, c.command("backup", "--to", repository, "--new-folder"))
	check(t, contains(follow("--keep 7"), "Added backup 1-", "is sound", "Backups deleted: 0"))
	_, err := c.client().Admin().Trim(deadline(t), "secret", 2)
	if check(t, err); !folderHolds(t, repository, secret) {
		t.Fatal("the test cannot find an event in the repository")
	}
	busy.advance(200)
	tails := busy.tails()
	if check(t, contains(follow("erase"), "Backups deleted: 2")); folderHolds(t, repository, secret) {
		t.Error("the repository still holds an erased event")
	}
	follow("monday.backup")
	busy.stop()
	check(t, c.Close())

	follow("--defer-events")
	if size := folderBytes(t, restored); size > 1<<20 {
		t.Errorf("the restore wrote %d bytes without events", size)
	}
	node := func(id int) (kind, name string) {
		kind = map[bool]string{true: "server", false: "storage"}[id <= 3]
		return kind, fmt.Sprintf("%s-%d", kind, id)
	}
	fails(t, command(nil, "storage", "--config", filepath.Join(restored, "storage-4", "driftproof.toml")), "--fetch-events")
	follow("storage-4")
	for id := 1; id <= len(hosts); id++ {
		kind, name := node(id)
		data := filepath.Join(restored, "data", name)
		if fetch := command(nil, "restore", repository, data, "--fetch-events"); id == 4 {
			fails(t, fetch, "it has them")
		} else {
			succeeds(t, fetch)
		}
		own, _ := filepath.Glob(filepath.Join(data, "runs", "*.run"))
		others, _ := filepath.Glob(filepath.Join(data, "sets", "*", "runs", "*.run"))
		if (len(own) > 0) != (kind == "server") || (len(others) > 0) != (kind == "storage") {
			t.Errorf("%s has the runs %v and %v", name, own, others)
		}
		cmd := command(nil, kind, "--config", filepath.Join(restored, name, "driftproof.toml"))
		if kind == "server" {
			cmd.Args = append(cmd.Args, "--witness-dir", t.TempDir(), "--record-dir", t.TempDir())
		}
		background(t, cmd)
	}
	if len(blocks) > 0 {
		t.Errorf("the page has more steps: %v", blocks)
	}
	door, ca, key := fmt.Sprintf("127.0.0.1:%d", port), filepath.Join(restored, "ca.pem"), strings.TrimSpace(readFile(t, filepath.Join(restored, "admin.key")))
	asAdmin := []string{"DRIFTPROOF_ADDR=" + door, "DRIFTPROOF_CA=" + ca, "DRIFTPROOF_KEY=" + key, "DRIFTPROOF_TIMEOUT=1m"}
	check(t, contains(succeeds(t, command(asAdmin, "status", "--wait")), "healthy"))
	client := dial(t, driftproof.Config{Addrs: []string{door}, TLS: trust(t, ca), Key: key})
	for shard, tail := range tails {
		if put(t, client, shard, 10); readAll(t, client, shard).Next <= tail+10 {
			t.Errorf("event %d of %s was confirmed before the backup, and is lost", tail, shard)
		}
	}
	succeeds(t, command(asAdmin, "verify"))
	fails(t, command(asAdmin, "backup", "--to", repository), "are of cluster "+c.ID)
	check(t, contains(succeeds(t, command(asAdmin, "backup", "--to", repository, "--full")), "Added backup 2-"))
}

func folderBytes(t *testing.T, dir string) (size int64) {
	check(t, filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}

func TestBackupsToAFolderCopyOnlyWhatIsNew(t *testing.T) {
	testBackupsCopyOnlyWhatIsNew(t, filepath.Join(t.TempDir(), "backups"))
}

// Between the backups, runs are merged across their ends, and events are trimmed and erased.
func testBackupsCopyOnlyWhatIsNew(t *testing.T, repository string) {
	c := startSets(t, local.Config{Servers: 1, StorageSets: 1})
	client := c.client()
	c.addSet(c.Sets[0])
	shards := spreadShards(t, client, 2)
	check(t, client.Admin().PutGroup(deadline(t), driftproof.Group{Name: "g", Prefix: "group/", Shares: 1}))
	put(t, client, "group/s", 10)
	consumeThrough(t, client, 10)
	put(t, client, "group/s", 2)
	const events, size = 16, 64 << 10
	var ids []string
	var token driftproof.Token
	for round := range 5 {
		for _, shard := range shards {
			token = max(token, put(t, client, shard, 10))
		}
		putNoise(t, client, "noise", events, size)
		if round == 3 {
			awaitMerge(t, c.Storage)
			_, err := client.Admin().Trim(deadline(t), "noise", 4*events)
			check(t, err)
			succeeds(t, c.command("erase"))
		}
		id, copied := c.backupTo(repository)
		if ids = append(ids, id); copied > events*size*11/10 {
			t.Errorf("backup %d copied %d bytes, for %d new ones", round, copied, events*size)
		}
	}
	for i, b := range c.listBackups(repository) {
		if b.ID != ids[i] || b.Problem != "" || b.BeforeErasure != (i < 3) {
			t.Errorf("backup %d is listed as %+v", i, b)
		}
	}

	check(t, contains(succeeds(t, c.offline("backups", "prune", repository, "--keep", "3")), "Backups deleted: 2"))
	fails(t, c.offline("restore", "--check", repository, "--backup", ids[1]), "holds no backup")
	earlier := restore(t, repository, freePort(t), bucketKeys(), "--backup", ids[2], "--storage-sets", "2")
	client = earlier.client()
	if info, err := client.Describe(deadline(t), "noise"); err != nil || info.First != 1 || info.Next != 3*events+1 {
		t.Errorf("the backup from before the trim gave %+v, %v", info, err)
	}
	for _, shard := range shards {
		if put(t, client, shard, 1) <= token || readAll(t, client, shard).Next != 32 {
			t.Errorf("%s is restored as %+v, after token %d", shard, readAll(t, client, shard), token)
		}
	}
	if got := consumeThrough(t, client, 12); len(got) != 2 {
		t.Errorf("the restored group got %v", got)
	}
	succeeds(t, earlier.command("verify"))

	succeeds(t, c.offline("backups", "prune", repository, "--keep", "1"))
	succeeds(t, c.offline("restore", "--check", repository))
	if all := c.listBackups(repository); len(all) != 1 || all[0].Bytes > (events+2)*size {
		t.Errorf("with %d bytes of events kept, the backups are %+v", (events+1)*size, all)
	}
}

// Backups and prunes run two at a time under load, and are killed at any moment.
func TestKilledBackupsAndPrunesHarmNoBackup(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	shards := spreadShards(t, c.client(), 2)
	busy := c.load(16, shards...)
	repository := filepath.Join(t.TempDir(), "backups")
	c.backupTo(repository)
	for round := range 8 {
		busy.advance(100)
		_, err := c.client().Admin().Trim(deadline(t), shards[0], busy.tails()[shards[0]])
		check(t, err)
		all := []*exec.Cmd{c.command("backup", "--to", repository), c.command("backup", "--to", repository),
			c.offline("backups", "prune", repository, "--keep", "1"), c.offline("backups", "prune", repository, "--keep", "2")}
		for _, cmd := range all {
			check(t, cmd.Start())
		}
		time.Sleep(5 * time.Millisecond << round)
		for _, cmd := range all {
			_, _ = cmd.Process.Kill(), cmd.Wait()
		}
		succeeds(t, c.offline("restore", "--check", repository))
	}
	tails := busy.tails()
	c.backupTo(repository)
	busy.stop()
	succeeds(t, c.offline("backups", "prune", repository, "--keep", "1"))
	restore(t, repository, freePort(t), nil).holds(tails)
}
