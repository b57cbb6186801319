package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func (c cluster) backup(args ...string) (file string) {
	c.t.Helper()
	file = filepath.Join(c.t.TempDir(), "test.backup")
	succeeds(c.t, c.command(append([]string{"backup", file, "--new-folder"}, args...)...))
	return file
}

// restore makes a cluster for `dev` from a backup, and runs it.
func restore(t *testing.T, file string, port int, env []string, args ...string) cluster {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "restored")
	succeeds(t, command(env, append([]string{"restore", file, dir, "--port", fmt.Sprint(port), "--longest-lease", "0s"}, args...)...))
	return start(t, local.Config{Dir: dir})
}

func (c cluster) holds(tails map[string]driftproof.Seq) {
	c.t.Helper()
	client := c.client()
	for shard, tail := range tails {
		if info := readAll(c.t, client, shard); info.Next <= tail || info.Held {
			c.t.Errorf("%d was confirmed before the backup began, and the restored shard is %+v", tail, info)
		}
	}
	succeeds(c.t, c.command("verify"))
}

func TestRestoredClusterRefusesTheOldOnesClients(t *testing.T) {
	t.Parallel()
	port := freePort(t)
	old := start(t, local.Config{Port: port})
	client := old.client()
	early := put(t, client, "idle", 3)
	put(t, client, "idle", 2)
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 8}))
	untold := old.config()
	untold.Cluster = "" // so it must go by the id that it has met
	worker, err := dial(t, untold).Acquire(deadline(t), "held")
	check(t, err)
	_, opened := old.http(old.Servers[0], "POST /driftproof.v1.Driftproof/OpenSession", `{"leaseMs": 3600000}`)
	var update struct{ Session json.RawMessage }
	if err := json.Unmarshal([]byte(opened), &update); err != nil || update.Session == nil {
		t.Fatal(opened)
	}
	secret := `"session": ` + string(update.Session)
	busy := old.load(8, "a", "b", "c")
	busy.advance(200)

	tails := busy.tails()
	file := old.backup()
	busy.advance(200)
	busy.stop()
	var highest driftproof.Token
	for range 20 {
		highest = put(t, client, "idle", 1)
	}
	highest = max(highest, put(t, client, "made later", 1))
	var position []byte
	for page, err := range client.Feed(deadline(t), driftproof.FeedOptions{}) {
		check(t, err)
		position = page.Position
	}
	following := make(chan error, 1)
	go func() {
		for _, err := range client.Read(deadline(t), "idle", driftproof.ReadOptions{Follow: true}) {
			if err != nil {
				following <- err
			}
		}
	}()
	for _, n := range old.Servers {
		n.Kill()
	}
	_ = old.Close() // it reports the kills

	restored := restore(t, file, port, nil)
	if restored.ID == old.ID {
		t.Error("the restored cluster has the old one's id")
	}
	restored.holds(tails)
	fresh := restored.client()
	if info := readAll(t, fresh, "idle"); info.Next != 6 {
		t.Errorf("the backup should end where it began, at 6: %+v", info)
	}
	if pool, err := fresh.Admin().Pool(deadline(t), "scans"); err != nil || pool.Shards != 8 {
		t.Errorf("the pool is %+v, %v", pool, err)
	}
	for _, shard := range []string{"idle", "held", "made later"} {
		if token := put(t, fresh, shard, 2); token <= highest || token >= 1<<53 {
			t.Errorf("%s got token %d, and the old cluster had reached %d", shard, token, highest)
		}
		readAll(t, fresh, shard)
	}
	_, text := restored.http(restored.Servers[0], "POST /driftproof.v1.Driftproof/Settle", fmt.Sprintf(`{"leases": [{"shardId": 0, "token": %d}]}`, early))
	check(t, contains(strings.ReplaceAll(text, " ", ""), `"ended":true`, `"end":"4"`))

	if _, err := worker.Append([]byte("1"), []byte("late")); !errors.Is(err, driftproof.ErrWrongCluster) || worker.Held() {
		t.Errorf("an old worker's append gave %v, and Held is %v", err, worker.Held())
	}
	if err := <-following; !errors.Is(err, driftproof.ErrWrongCluster) {
		t.Errorf("an old reader got %v", err)
	}
	for _, err := range fresh.Feed(deadline(t), driftproof.FeedOptions{Position: position}) {
		if !errors.Is(err, driftproof.ErrWrongCluster) {
			t.Errorf("a position from after the backup gave %v", err)
		}
		break
	}
	if code, text := restored.http(restored.Servers[0], "POST /driftproof.v1.Driftproof/Renew", `{`+secret+`, "number": 1}`); code == http.StatusOK || !strings.Contains(text, "ended") {
		t.Errorf("an old HTTP worker's renewal gave %d: %s", code, text)
	}
	_, text = restored.http(restored.Servers[0], "POST /driftproof.v1.Driftproof/Append",
		fmt.Sprintf(`{%s, "shardId": 1, "token": %d, "seq": 1, "events": ["eA=="]}`, secret, worker.Token()))
	check(t, contains(text, "stop writing"))
}

func falseClock(t *testing.T, set func(*clock.Control)) (env []string) {
	path := filepath.Join(t.TempDir(), "clock")
	control, err := clock.CreateControl(path)
	check(t, err)
	set(control)
	check(t, control.Close())
	return []string{clock.EnvVar + "=" + path}
}

func TestRestoringAgainNeverRepeatsAToken(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	highest := put(t, old.client(), "s", 1)
	file := old.backup()
	// Each copy is as on another machine, with no note of earlier restores beside it.
	copyOf := func(file string) string {
		data, err := os.ReadFile(file)
		check(t, err)
		file = filepath.Join(t.TempDir(), "copy.backup")
		check(t, os.WriteFile(file, data, 0o600))
		return file
	}
	lastYear := falseClock(t, func(c *clock.Control) { c.SetOffset(-365 * 24 * time.Hour) })
	port := freePort(t)
	var second string
	again := func(how, file string, env []string, args ...string) {
		t.Helper()
		c := restore(t, file, port, env, args...)
		client := c.client()
		for range 3 {
			token := put(t, client, "s", 1)
			if token <= highest {
				t.Fatalf("%s: token %d follows %d", how, token, highest)
			}
			highest = token
		}
		if second == "" {
			second = c.backup()
		}
		check(t, errors.Join(client.Close(), c.Close()))
	}
	again("first", copyOf(file), nil)
	again("elsewhere", file, nil)
	refused := func(file string, env []string) {
		t.Helper()
		dir := filepath.Join(t.TempDir(), "x")
		fails(t, command(env, "restore", file, dir), "Give --above")
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a refused restore made its folder: %v", err)
		}
	}
	refused(copyOf(second), nil)
	again("from a backup of the first restored cluster", copyOf(second), nil, "--above", "1")
	again("from that, elsewhere", copyOf(second), nil, "--above", "1")
	again("from the older backup, elsewhere", copyOf(file), nil)
	again("from the older backup, beside its note", file, nil)
	refused(file, lastYear)
	refused(copyOf(file), lastYear)
	again("with a wrong clock", file, lastYear, "--above", "1")
	again("elsewhere with a wrong clock and --above", copyOf(file), lastYear, "--above", fmt.Sprint(highest))

	// Only the machine's own record tells the older backup that a descendant went ahead of the clock.
	home := []string{"HOME=" + t.TempDir()}
	again("far ahead", copyOf(file), home, "--above", fmt.Sprint(highest+1<<45))
	refused(copyOf(file), home)
	again("after that", copyOf(file), home, "--above", "1")
	fails(t, command(nil, "restore", file, filepath.Join(t.TempDir(), "x"), "--above", fmt.Sprint(1<<53)), "no room for tokens")
}

func TestBackupWhileRunsMergeAndMoveToObjectStorage(t *testing.T) {
	t.Parallel()
	old, objects := open(t, local.Config{}), t.TempDir()
	bucket, err := archive.OpenBucket(objects, old.ID)
	check(t, err)
	stop := old.startWith(64<<10, storage.Options{FanIn: 3, Bucket: bucket})
	client := old.client()
	put(t, client, "trimmed", 500)
	_, err = client.Admin().Trim(deadline(t), "trimmed", 400)
	check(t, err)
	busy := old.load(12, "a", "b", "c")
	eventually(t, func() error {
		if indexes, _ := filepath.Glob(filepath.Join(old.Servers[0].Dir, "runs", "*.index")); len(indexes) < 2 {
			return errors.New("too few runs are archived")
		}
		return nil
	})

	// This receiver stalls while the runs that it is due are merged away, and a stream is trimmed.
	tails, slow := busy.tails(), old.command("backup", "-")
	stream, err := slow.StdoutPipe()
	check(t, err)
	var complaint bytes.Buffer
	slow.Stderr = &complaint
	check(t, slow.Start())
	data := make([]byte, 1)
	_, err = io.ReadFull(stream, data)
	check(t, err)
	_, err = client.Admin().Trim(deadline(t), "trimmed", 490)
	check(t, err)
	busy.advance(2000)
	rest, err := io.ReadAll(stream)
	if err = errors.Join(err, slow.Wait()); err != nil {
		t.Fatalf("%v: %s", err, &complaint)
	}
	first := filepath.Join(t.TempDir(), "slow.backup")
	check(t, os.WriteFile(first, append(data, rest...), 0o600))

	for _, n := range old.Servers {
		succeeds(t, command(nil, "restore", "--check", old.backup("--server", fmt.Sprint(n.ID))))
	}
	busy.stop()
	stop()
	check(t, os.RemoveAll(objects))

	restored := restore(t, first, freePort(t), nil)
	restored.holds(tails)
	if info := readAll(t, restored.client(), "trimmed"); info.First != 400 && info.First != 490 || info.Next != 501 {
		t.Errorf("the trimmed stream is %+v", info)
	}
	// A server that loses its disk gets the restored history from the others.
	lost := restored.Servers[2]
	lost.Kill()
	check(t, errors.Join(os.RemoveAll(lost.Dir), lost.Start(deadline(t))))
	restored.healthy()
	succeeds(t, restored.command("verify"))
}

func TestDamagedBackupIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	put(t, c.client(), "s", 20)
	file := c.backup()
	sound, err := os.ReadFile(file)
	check(t, err)
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		for what, data := range map[string][]byte{"cut": sound[:i], "flipped": flipped} {
			if _, err := backup.Open(t.Context(), bytes.NewReader(data)); err == nil {
				t.Fatalf("a backup %s at byte %d was accepted", what, i)
			}
		}
	}
	changed := func(at int) []byte {
		data := bytes.Clone(sound)
		data[at]++
		return data
	}
	for why, data := range map[string][]byte{
		"cut short": sound[:len(sound)-1], "checksum does not match": changed(len(sound) - 100), "more bytes follow": append(bytes.Clone(sound), 0),
		"not a Driftproof backup": changed(0), "reads versions 1 to 3 of the backup format": changed(8),
	} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "bad"), data, 0o600))
		fails(t, command(nil, "restore", filepath.Join(dir, "bad"), filepath.Join(dir, "new"), "--server", "127.0.0.1", "--above", "1"), why)
		if entries, _ := os.ReadDir(dir); len(entries) != 1 {
			t.Errorf("%s: the restore wrote %v", why, entries)
		}
	}
	fails(t, c.command("backup", file), "replaces nothing")
	fails(t, command(nil, "restore", file, filepath.Dir(file)), "not empty")
}

func TestBackupOfADamagedRunFailsAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	put(t, c.client(), "s", 200)
	c.backup()
	runs, err := filepath.Glob(filepath.Join(c.Servers[0].Dir, "runs", "*.run"))
	check(t, err)
	f, err := os.OpenFile(runs[0], os.O_WRONLY, 0)
	check(t, err)
	_, err = f.WriteAt([]byte("rot"), 20)
	check(t, errors.Join(err, f.Close()))
	dir := backupFolder(t)
	fails(t, c.command("backup", filepath.Join(dir, "b")), "no backup was taken", "damaged")
	if entries, _ := os.ReadDir(dir); len(entries) > marks {
		t.Errorf("it left %v", entries)
	}
}

func TestBackupAndRestoreOfASecuredCluster(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Secure: true, Gateways: 1})
	put(t, old.client(), "s", 10)
	writer, leaked := old.newKey(driftproof.RoleWrite, ""), old.newKey(driftproof.RoleAdmin, "")
	for _, key := range []string{writer, old.newKey(driftproof.RoleAdmin, "s")} {
		fails(t, command(append(old.env(), "DRIFTPROOF_KEY="+key), "backup", "--new-folder", filepath.Join(t.TempDir(), "b")), "takes an admin key with no prefix")
	}
	_, text := old.http(old.Gateways[0], "POST "+backup.Path, "")
	check(t, contains(text, "ask a server"))
	// A backup needs only a majority, and any door will do to find it.
	old.Servers[0].Kill()
	eventually(t, func() error { return old.command("status").Run() })
	file := old.backup("--addr", old.Gateways[0].Door)
	if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the backup is %v, %v", info, err)
	}

	dir, port := filepath.Join(t.TempDir(), "new"), freePort(t)
	var doors []string
	for i := range 3 {
		doors = append(doors, fmt.Sprintf("127.0.0.1:%d", port+i))
	}
	args := []string{"restore", file, dir, "--server", strings.Join(doors, ","), "--data-dir", filepath.Join(dir, "data"), "--keep-keys", "2", "--above", "1"}
	fails(t, command(nil, args...), "still runs")
	for _, n := range old.Servers[1:] {
		n.Kill()
	}
	made := succeeds(t, command(nil, args...))
	check(t, contains(made, "opens no session in its first 1h"))
	for i := range doors {
		config := filepath.Join(dir, fmt.Sprintf("server-%d", i+1), "driftproof.toml")
		fails(t, command(nil, "found", "--config", config))
		background(t, command(nil, "server", "--config", config, "--witness-dir", t.TempDir(), "--record-dir", t.TempDir()))
	}
	ca := filepath.Join(dir, "ca.pem")
	asAdmin := []string{"DRIFTPROOF_ADDR=" + doors[0], "DRIFTPROOF_CA=" + ca, "DRIFTPROOF_KEY_FILE=" + filepath.Join(dir, "admin.key")}
	succeeds(t, command(asAdmin, "reopen", "--longest-lease", "0s", "--timeout", "1m"))
	check(t, contains(succeeds(t, command(asAdmin, "status", "--wait", "--timeout", "1m")), "healthy"))
	succeeds(t, command(asAdmin, "verify"))
	fails(t, command([]string{asAdmin[0], asAdmin[1], "DRIFTPROOF_KEY=" + writer}, "read", "s"), "the one that its key was made for")
	_, id, _ := strings.Cut(made, "Made cluster ")
	id, _, _ = strings.Cut(id, " ")
	client := dial(t, driftproof.Config{Addrs: doors, TLS: trust(t, ca), Key: writer, Cluster: id})
	put(t, client, "s", 1)
	if info := readAll(t, client, "s"); info.Next != 12 {
		t.Errorf("the stream is %+v", info)
	}
	fails(t, command(asAdmin[:2], "read", "s"), "needs an API key")
	for _, key := range []string{old.Key, leaked} {
		fails(t, command([]string{asAdmin[0], asAdmin[1], "DRIFTPROOF_KEY=" + key}, "read", "s", "--expect-cluster", id), "revoked")
	}
}

func TestRestoreOfBareFolders(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	put(t, old.client(), "s", 10)
	dir, port := filepath.Join(t.TempDir(), "new"), freePort(t)
	door := fmt.Sprintf("127.0.0.1:%d", port)
	member := fmt.Sprintf("7=127.0.0.1:%d,%s", port+50, door)
	_, made, _ := strings.Cut(succeeds(t, command(nil, "restore", old.backup(), dir, "--member", member, "--above", "1", "--beside-old")), "Made cluster ")
	id, _, _ := strings.Cut(made, ".")
	if _, err := os.Stat(filepath.Join(dir, "ca.pem")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it made a CA: %v", err)
	}
	args := []string{"server", "--dir", filepath.Join(dir, "data", "server-7"), "--id", "7", "--member", member, "--witness-dir", t.TempDir(), "--cluster"}
	fails(t, command(nil, append(args, old.ID)...), "belongs to server 7 of cluster "+id)
	background(t, command(nil, append(args, id)...))
	if info := readAll(t, dial(t, driftproof.Config{Addrs: []string{door}}), "s"); info.Next != 11 {
		t.Errorf("the stream is %+v", info)
	}
}

// A fault may fail a backup. It must not spoil one, leave a file behind, or fail an append.
func TestBackupsWhileServersFail(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	busy := c.load(8, "a", "b", "c")
	var last string
	var lastTails map[string]driftproof.Seq
	for round := range 8 {
		source, victim := c.Servers[round%3], c.Servers[c.healthy().Leader-1]
		if round%4 < 2 {
			victim = source
		}
		dir, tails := backupFolder(t), busy.tails()
		file := filepath.Join(dir, "b")
		taking := c.command("backup", file, "--server", fmt.Sprint(source.ID))
		check(t, taking.Start())
		ended := make(chan error, 1)
		go func() { ended <- taking.Wait() }()
		// The command makes its file just before it asks for the cut.
		for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Microsecond) {
			if entries, _ := os.ReadDir(dir); len(entries) > marks {
				break
			}
		}
		if round%2 == 0 {
			victim.Kill()
			busy.advance(20)
			check(t, victim.Start(deadline(t)))
		} else {
			check(t, victim.Signal(syscall.SIGSTOP))
			busy.advance(20)
			check(t, victim.Signal(syscall.SIGCONT))
		}
		if err := <-ended; err != nil {
			t.Logf("round %d: the backup failed", round)
			if entries, _ := os.ReadDir(dir); len(entries) > marks {
				t.Errorf("round %d: a failed backup left %v", round, entries)
			}
			continue
		}
		data, err := os.ReadFile(file)
		check(t, err)
		b, err := backup.Open(t.Context(), bytes.NewReader(data))
		check(t, err)
		for shard, tail := range tails {
			id, _ := b.State.Lookup(shard)
			if _, next := b.State.Bounds(id); uint64(next) <= uint64(tail) {
				t.Errorf("round %d: %s was confirmed through %d, and the backup ends before %d", round, shard, tail, next)
			}
		}
		last, lastTails = file, tails
	}
	busy.stop()
	c.healthy()
	succeeds(t, c.command("verify"))
	if last == "" {
		t.Fatal("no backup outlasted even a pause")
	}
	restore(t, last, freePort(t), nil).holds(lastTails)
}
