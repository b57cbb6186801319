package operations

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// image copies the servers' data folders. goBack puts the copies in their place, and starts those servers.
func (c cluster) image() (goBack func(servers ...*local.Node)) {
	dir := c.t.TempDir()
	for _, n := range c.Servers {
		n.Kill()
		check(c.t, os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.Dir)))
	}
	check(c.t, c.Start(deadline(c.t)))
	c.healthy()
	return func(servers ...*local.Node) {
		for _, n := range c.Servers {
			n.Kill()
		}
		for _, n := range servers {
			check(c.t, errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(dir, n.Name))), n.Start(deadline(c.t))))
		}
	}
}

// vouch vouches for the first two servers.
func (c cluster) vouch(flags ...string) {
	c.t.Helper()
	c.vouchWith(append(flags, "--above", "1")...)
}

// vouchWithAllAnswering gives no option. Such a vouch is refused until every server answers it, so the wait is for the leases that they remember.
func (c cluster) vouchWithAllAnswering() {
	c.t.Helper()
	c.vouchWith()
}

func (c cluster) vouchWith(flags ...string) {
	c.t.Helper()
	for _, id := range []string{"1", "2"} {
		eventually(c.t, func() error {
			if out, err := c.command(append([]string{"member", "vouch", id, "--accept-risk"}, flags...)...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
}

func TestARecoveryRevivesNoKeyAndNoRule(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Secure: true})
	revoked, secret := c.createKey(driftproof.Key{Name: "left", Role: driftproof.RoleRead})
	kept, keptSecret := c.createKey(driftproof.Key{Name: "workers", Role: driftproof.RoleWrite})
	succeeds(t, c.command("retention", "set", "s", "--max-age", "2s"))
	goBack := c.image()
	succeeds(t, c.command("retention", "remove", "s"))
	succeeds(t, c.command("key", "revoke", fmt.Sprint(revoked)))
	goBack(c.Servers...)
	eventually(t, func() error {
		out, _ := c.command("member", "vouch", "1", "--accept-risk", "--above", "1", "--keep-keys", "9").CombinedOutput()
		return contains(string(out), "key 9 cannot be kept")
	})
	succeeds(t, c.command("member", "vouch", "1", "--accept-risk", "--above", "1", "--keep-keys", "all", "--retention", "keep")) // a mistake, which is corrected in time
	c.vouch("--keep-keys", fmt.Sprint(kept), "--longest-lease", "1h")
	eventually(t, func() error {
		out, _ := c.command("status").CombinedOutput()
		return contains(string(out), "opens no session for another 1h", "driftproof reopen")
	})
	succeeds(t, c.command("reopen", "--longest-lease", "0s"))
	c.healthy()
	fails(t, c.command("member", "vouch", "3", "--accept-risk", "--above", "1", "--retention", "keep"), "too late")
	succeeds(t, c.command("member", "vouch", "3", "--accept-risk", "--above", "1", "--keep-keys", fmt.Sprint(kept), "--longest-lease", "1h"))

	config := c.config()
	config.Key = secret
	if _, err := driftproof.Dial(deadline(t), config); !errors.Is(err, driftproof.ErrUnauthenticated) {
		t.Errorf("the revoked key gave %v", err)
	}
	put(t, c.withKey(keptSecret).clientAt(c.Servers[0]), "s", 1)
	if rules, err := c.client().Admin().Retention(deadline(t)); err != nil || len(rules) > 0 {
		t.Errorf("the rules are %v: %v", rules, err)
	}
}

// The holder is cut off throughout, and neither its session nor its long lease is in the log that is kept.
func TestARecoveryGrantsNothingWhileALostLeaseIsHeld(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Gateways: 1})
	goBack := c.image()
	config := c.config()
	config.Addrs, config.NoDiscovery, config.Lease = []string{c.Gateways[0].Door}, true, 20*time.Second
	old, err := dial(t, config).Acquire(deadline(t), "dock")
	check(t, err)
	eventually(t, func() error { // the servers write their records in the background
		if found, _ := filepath.Glob(filepath.Join(filepath.Dir(c.Servers[0].Dir), "records", "*", "recovery")); len(found) < len(c.Servers) {
			return fmt.Errorf("the records are %v", found)
		}
		return nil
	})
	c.Gateways[0].Kill()
	goBack(c.Servers...)
	c.vouchWithAllAnswering()
	next, err := c.clientAt(c.Servers[0]).Acquire(deadline(t), "dock")
	if check(t, err); old.Held() || next.Token() <= old.Token() {
		t.Errorf("token %d was granted after token %d, which is held: %v", next.Token(), old.Token(), old.Held())
	}
}

func TestARestoreGrantsNothingWhileAnOldLeaseIsHeld(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	config, file := c.config(), c.backup()
	config.Lease = 15 * time.Second
	old, err := dial(t, config).Acquire(deadline(t), "dock")
	check(t, err)
	dir := filepath.Join(t.TempDir(), "restored")
	check(t, contains(succeeds(t, command(nil, "restore", file, dir, "--port", fmt.Sprint(freePort(t)))), "opens no session in its first 1h"))
	c.Servers[0].Kill()
	restored := open(t, local.Config{Dir: dir})
	check(t, restored.Start(deadline(t)))
	check(t, restored.client().Admin().Reopen(deadline(t), config.Lease))
	if _, err = restored.client().Acquire(deadline(t), "dock"); err != nil || old.Held() {
		t.Errorf("the acquire gave %v, and the old lease is held: %v", err, old.Held())
	}
}

// The third server has the history of the first vouch, in which a token was granted that no other disk has.
func TestASecondRecoveryWithALateClockGivesUpTheFirstForGood(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	put(t, c.client(), "s", 1)
	goBack := c.image()
	put(t, c.client(), "s", 1)
	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	c.healthy()
	given := put(t, c.client(), "s", 5)
	c.healthy()

	clock := filepath.Join(t.TempDir(), "clock")
	succeeds(t, command(nil, "clock", clock, "--offset=-24h"))
	for _, n := range c.Servers {
		n.Env = append(n.Env, "DRIFTPROOF_CLOCK="+clock)
	}
	goBack(c.Servers[:2]...)
	c.vouch("--longest-lease", "0s")
	if token := put(t, c.clientAt(c.Servers[0]), "s", 1); token <= given {
		t.Errorf("token %d came after token %d", token, given)
	}
	for _, n := range c.Servers { // a power cut
		n.Kill()
		check(t, os.RemoveAll(n.WitnessDir))
	}
	check(t, c.Start(deadline(t)))
	eventually(t, func() error {
		out, _ := c.command("status").CombinedOutput()
		return contains(string(out), "server 3: it holds a history that server")
	})
	if info := readAll(t, c.clientAt(c.Servers[2]), "s"); info.Next != 3 {
		t.Errorf("the stream is %+v", info)
	}
	c.Servers[2].Kill()
	check(t, errors.Join(os.RemoveAll(c.Servers[2].Dir), c.Servers[2].Start(deadline(t))))
	c.healthy()
}

// The images are of an epoch that a later recovery gave up, and no node but the servers ever knew of that one.
func TestServersThatGoBackPastARecoveryHaltBeforeTheyGrant(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	goBack := c.image()
	put(t, c.client(), "s", 1)
	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	c.healthy()
	paths, _ := filepath.Glob(filepath.Join(c.RecordDir(), "*", "acknowledged"))
	copies := map[string]string{}
	for _, path := range paths {
		copies[path] = readFile(t, path)
	}
	toFirst := c.image()
	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	c.healthy()
	highest := put(t, c.client(), "s", 1)

	acquired := make(chan driftproof.Token, 1)
	client := c.client()
	for _, n := range c.Servers {
		n.Kill()
		check(t, os.RemoveAll(n.WitnessDir))
	}
	for path, old := range copies { // so that only the records' token floor knows better
		check(t, os.WriteFile(path, []byte(old), 0o600))
	}
	go func() {
		defer close(acquired)
		if lease, err := client.Acquire(deadline(t), "s"); err == nil {
			acquired <- lease.Token()
		}
	}()
	toFirst(c.Servers...)
	eventually(t, func() error {
		out, _ := c.command("status").CombinedOutput()
		return contains(string(out), "there is no leader", "has seen a commit that the servers' log lacks")
	})
	c.vouch("--longest-lease", "0s")
	if token, granted := <-acquired; granted && token <= highest {
		t.Errorf("token %d came after token %d", token, highest)
	}
	c.healthy()
}

func TestAppendAndPublishSayHowToGoOnAfterARecoveryHasLostTheirLines(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	commands := []*exec.Cmd{c.command("append", "s", "--lease", "1m"), c.command("publish", "in")}
	var inputs []io.Writer
	for _, cmd := range commands {
		input, err := cmd.StdinPipe()
		cmd.Stderr, inputs = new(strings.Builder), append(inputs, input)
		check(t, errors.Join(err, cmd.Start()))
		t.Cleanup(func() { _ = cmd.Process.Kill() })
	}
	client := c.client()
	send := func(next driftproof.Seq) {
		_, _ = io.WriteString(io.MultiWriter(inputs...), "x\ny\n")
		for _, shard := range []string{"s", "in/0"} {
			eventually(t, func() error {
				if info, err := client.Describe(deadline(t), shard); info.Next < next {
					return fmt.Errorf("%s ends at %d: %w", shard, info.Next, err)
				}
				return nil
			})
		}
	}
	send(3)
	goBack := c.image()
	send(5)
	send(7) // by now the commands have heard of the lines before
	goBack(c.Servers...)
	_, _ = io.WriteString(io.MultiWriter(inputs...), "z\n")
	c.vouch("--longest-lease", "0s")
	for i, want := range []string{"Lines stored: the first 2, and no others", "give the same input again with --producer"} {
		_ = errors.Join(inputs[i].(io.Closer).Close(), commands[i].Wait())
		check(t, contains(fmt.Sprint(commands[i].Stderr), want))
	}
}
