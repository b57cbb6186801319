package operations

import (
	"archive/zip"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// Release 0.2.0 wrote these, and they never change. The backup has a key, a retention rule and a group for the prefix
// "scans", and one event in "scans-hr/0". The position is that of a feed of "scans" after that event. The folder
// then got a second event there, and the steps of growAdoptedPool, after which it could seal nothing.
const (
	grownFolder    = "testdata/v2-grown-pool.zip"
	prefixesBackup = "testdata/v2-prefixes.backup"
	grownRootKey   = "dp_Y7OQMJTJRJ3HVDETAKM7VVUCCJ"
	grownScansKey  = "dp_LF3YBFXJXCVJKNKOXWSDWNDFXK"
	grownPosition  = "02be8274f911000000000000005982f892947ea523000000000100000000000000000000000000000000000000000000000000000000000000" +
		"00000000000000000000000000000000001100000000000000330000000000000000000000000000000000000000000000000000002bb90276"
)

// serveGrownFolder returns how to reach the folder's server with the admin key.
func serveGrownFolder(t *testing.T) driftproof.Config {
	packed, err := zip.OpenReader(grownFolder)
	check(t, err)
	defer packed.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, packed))
	config := serveKept(t, dir)
	config.Key = grownRootKey
	return config
}

func restoreWithKeys(t *testing.T, file string) cluster {
	data, err := os.ReadFile(file)
	file, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored") // a restore leaves a record beside its file
	check(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
	succeeds(t, command(nil, "restore", file, dir, "--port", fmt.Sprint(freePort(t)), "--keep-keys", "all", "--retention", "keep", "--longest-lease", "10s"))
	c := open(t, local.Config{Dir: dir})
	c.Key = grownRootKey
	check(t, c.Start(deadline(t)))
	return c
}

// appendToAddedBlock stores three batches of one event in the first shard of the second block.
func appendToAddedBlock(t *testing.T, client *driftproof.Client, first driftproof.Seq) {
	check(t, client.Admin().PausePool(deadline(t), "scans"))
	block, err := client.AcquireBlock(deadline(t), "scans", 1)
	check(t, err)
	for seq := first; seq < first+3; seq++ {
		check(t, block.Append(fmt.Append(nil, seq), driftproof.Item{Shard: 2, Data: payload("scans/2", seq)}))
	}
	check(t, block.Release(deadline(t)))
}

func growAdoptedPool(t *testing.T, client *driftproof.Client) {
	put(t, client, "scans/0", 1)
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 2, Partitions: 1, Adopt: true, StartPaused: true}))
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 4, Partitions: 2}))
	appendToAddedBlock(t, client, 1)
}

// A backup needs every window sealed.
func TestGrownAdoptedPoolSeals(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	growAdoptedPool(t, c.client())
	restore(t, c.backup(), freePort(t), nil).holds(map[string]driftproof.Seq{"scans/2": 3})
}

func TestReleasedClusterThatCouldNotSealRecovers(t *testing.T) {
	t.Parallel()
	config := serveGrownFolder(t)
	client := dial(t, config)
	appendToAddedBlock(t, client, 4)
	file, env := filepath.Join(t.TempDir(), "backup"), []string{"DRIFTPROOF_ADDR=" + config.Addrs[0], "DRIFTPROOF_KEY=" + config.Key}
	succeeds(t, command(env, "backup", file, "--new-folder", "--no-discovery"))
	succeeds(t, command(env, "verify", "--no-discovery"))
	restoreWithKeys(t, file).holds(map[string]driftproof.Seq{"scans/2": 6, "scans-hr/0": 2})
}

func TestReleasedPrefixesKeepTheirReach(t *testing.T) {
	t.Parallel()
	replayed := serveGrownFolder(t)
	for _, config := range []driftproof.Config{replayed, restoreWithKeys(t, prefixesBackup).config()} {
		admin := dial(t, config).Admin()
		check(t, admin.PutGroup(deadline(t), driftproof.Group{Name: "billing", Prefix: "scans", Shares: 1})) // as a program does at each start
		rules, err := admin.Retention(deadline(t))
		group, missing := admin.Pool(deadline(t), "billing")
		if errors.Join(err, missing) != nil || len(rules) != 1 || rules[0].Name != "scans*" || !rules[0].Ambiguous || group.Group.Prefix != "scans*" {
			t.Errorf("the rules are %+v (%v), and the group is %+v (%v)", rules, err, group.Group, missing)
		}
		config.Key = grownScansKey
		readAll(t, dial(t, config), "scans-hr/0")
	}

	fromHR := func(position []byte) (events int) {
		for page, err := range dial(t, replayed).Feed(deadline(t), driftproof.FeedOptions{Prefix: "scans", Position: position}) {
			check(t, err)
			for _, e := range page.Events {
				if e.Shard == "scans-hr/0" {
					events++
				}
			}
		}
		return events
	}
	position, err := hex.DecodeString(grownPosition)
	check(t, err)
	if resumed, fresh := fromHR(position), fromHR(nil); resumed != 1 || fresh != 0 {
		t.Errorf("of scans-hr/0, the resumed feed has %d events and the new one %d, and they should have 1 and 0", resumed, fresh)
	}
}
