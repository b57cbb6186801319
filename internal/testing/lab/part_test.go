package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// freePorts reserves a block of ports for the length of a test.
func freePorts(t *testing.T) int {
	cluster, err := local.Open(local.Config{Dir: t.TempDir(), Servers: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Close() })
	return int(netip.MustParseAddrPort(cluster.Servers[0].Door).Port())
}

// runHosts starts each host's part, and returns once all have left their records. They stay up until stop is called.
func runHosts(t *testing.T, shared Part, run func(context.Context, Part, Options) error) (records []string, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running, recorded sync.WaitGroup
	stop = func() {
		cancel()
		running.Wait()
	}
	dir := t.TempDir()
	t.Cleanup(stop)
	for _, host := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(shared.Servers, shared.Storage, shared.Fleet)))) {
		part := shared
		part.Self, part.Record = host, filepath.Join(dir, host, "record")
		records = append(records, part.Record)
		recorded.Add(1)
		done := sync.OnceFunc(recorded.Done)
		o := Options{Dir: filepath.Join(dir, host), Progress: io.MultiWriter(t.Output(), onLine{"the record is in", done})}
		running.Go(func() {
			defer done()
			if err := run(ctx, part, o); err != nil {
				t.Errorf("%s: %v", host, err)
			}
		})
	}
	recorded.Wait()
	return records, stop
}

// Five hosts, told apart by their loopback addresses, share nothing but the file and the flags. One
// of them is cut down and started again, and the merge has only their records and a read-back.
func TestAcrossHosts(t *testing.T) { acrossHosts(t, "") }

func TestAcrossHostsWithTLS(t *testing.T) {
	c := Credentials(t.TempDir())
	if err := c.Create(); err != nil {
		t.Fatal(err)
	}
	acrossHosts(t, c)
}

func acrossHosts(t *testing.T, c Credentials) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("runs a cluster for half a minute, on several loopback addresses")
	}
	t.Parallel()
	s := load(t, "ci/paused-holders.toml", "duration=10s",
		"fault=[{at='1s', do='kill', target='machines:40%', for='6s'}, {at='2s', do='kill', target='leader', for='1s'}]")
	s.Expect = nil
	dir := t.TempDir()
	shared := Part{
		Servers: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, Gateways: []string{"127.0.0.4"}, Fleet: []string{"127.0.0.4", "127.0.0.5"},
		Port: freePorts(t), Start: agreedStart(), Drain: 6 * time.Second, Linger: time.Hour, TLS: c,
	}
	records, stop := runHosts(t, shared, func(ctx context.Context, part Part, o Options) error {
		if part.Self == "127.0.0.3" {
			cut, cancel := context.WithDeadline(ctx, part.Start.Add(8*time.Second))
			defer cancel()
			_ = RunPart(cut, s, part, o)
		}
		return RunPart(ctx, s, part, o)
	})

	var backs []string
	for i, host := range shared.Servers {
		back, err := os.Create(filepath.Join(dir, fmt.Sprint("read-back-", i)))
		if err != nil {
			t.Fatal(err)
		}
		defer back.Close()
		if err := ReadBack(t.Context(), s, []string{fmt.Sprint(host, ":", shared.Port+i)}, check.Slice{}, shared.TLS, shared.Start, back); err != nil {
			t.Fatal(err)
		}
		backs = append(backs, back.Name())
	}
	if c != "" {
		a, _ := c.access()
		if _, err := (access{CAFile: a.CAFile}).dial(t.Context(), []string{fmt.Sprint(shared.Servers[0], ":", shared.Port)}, true); !errors.Is(err, driftproof.ErrUnauthenticated) {
			t.Errorf("a client without the key got %v", err)
		}
	}
	stop()
	r, err := Merge(t.Context(), s, MergeOptions{Records: records, ReadBacks: backs})
	if err != nil {
		t.Fatal(err)
	}
	wantSafe(t, r, 3)
	var hit []string
	for _, f := range r.Faults {
		hit = append(hit, fmt.Sprint(f.Target, " ", len(f.Hit)))
	}
	slices.Sort(hit) // different hosts begin the faults, and a starved one may be over a second late
	if !slices.Equal(hit, []string{"from outside 1", "leader 1", "machines:40% 2"}) || r.Faults[2].Do != string(scenario.PowerLoss) || r.Setup.Hosts != 5 {
		t.Errorf("%d hosts saw the faults %+v", r.Setup.Hosts, r.Faults)
	}
}

// The first host has two servers and trims, and the second has one. An event that was trimmed before
// all three had delivered it would be a violation.
func TestTrimmingAcrossHosts(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("runs a cluster for half a minute, on several loopback addresses")
	}
	t.Parallel()
	s := load(t, "ci/storage-crashes.toml", "duration=16s", "history={trim_after='2s'}", "fault=[{at='4s', do='kill', target='followers', for='1s'}]")
	s.Expect = nil
	shared := Part{
		Servers: []string{"127.0.0.1", "127.0.0.1", "127.0.0.2"}, Fleet: []string{"127.0.0.3"},
		Port: freePorts(t), Start: agreedStart(), Drain: 6 * time.Second, Linger: time.Hour,
	}
	records, stop := runHosts(t, shared, func(ctx context.Context, part Part, o Options) error { return RunPart(ctx, s, part, o) })
	stop()
	r, err := Merge(t.Context(), s, MergeOptions{Records: records})
	if err != nil {
		t.Fatal(err)
	}
	wantSafe(t, r, 1)
	if r.EventsTrimmed == 0 || r.EventsTrimmed >= r.EventsChecked || r.Growth.Nodes != 3 {
		t.Errorf("%d of %d events were trimmed, and %d nodes examined", r.EventsTrimmed, r.EventsChecked, r.Growth.Nodes)
	}

	if err := os.Remove(filepath.Join(records[1], readBackFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Merge(t.Context(), s, MergeOptions{Records: records}); err == nil || !strings.Contains(err.Error(), "127.0.0.2") {
		t.Errorf("a merge without one host's read-back gave %v", err)
	}
}

func TestAnArchiveAcrossHosts(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("runs a cluster for half a minute, on several loopback addresses")
	}
	t.Parallel()
	s := load(t, "ci/storage-crashes.toml", "duration=5s", "history={archive_after='1ms', window_bytes=65536, fan_in=2}", "fault=[]")
	s.Expect = nil
	shared := Part{
		Servers: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, Fleet: []string{"127.0.0.3"}, Self: "127.0.0.1",
		Port: freePorts(t), Start: agreedStart(), Drain: 6 * time.Second, Linger: time.Hour,
	}
	if err := shared.validate(s); err == nil || !strings.Contains(err.Error(), "--archive") {
		t.Errorf("a part without an archive gave %v", err)
	}
	shared.Archive = t.TempDir()
	records, _ := runHosts(t, shared, func(ctx context.Context, part Part, o Options) error { return RunPart(ctx, s, part, o) })
	r, err := Merge(t.Context(), s, MergeOptions{Records: records})
	if err != nil {
		t.Fatal(err)
	}
	wantSafe(t, r, 0)
	// A busy machine may archive nothing before the run ends.
	for patience := time.Now().Add(time.Minute); sleep(t.Context(), pollEvery); {
		if objects, _ := filepath.Glob(filepath.Join(shared.Archive, "*", "*.run")); len(objects) > 0 {
			break
		} else if time.Now().After(patience) {
			t.Fatal("no run has reached the archive")
		}
	}
	if r.Upkeep.MostBacklogMiB == 0 || len(r.Server.Each) != 3 {
		t.Errorf("upkeep is %+v, and the servers are %+v", r.Upkeep, r.Server.Each)
	}
}

// Two hosts have three storage nodes each, of different sets, and a third has the one that is added.
func TestStorageSetsAcrossHosts(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("runs a cluster for half a minute, on several loopback addresses")
	}
	t.Parallel()
	s := load(t, "ci/sets.toml", "duration=6s", "cluster.drain_servers=true",
		"fault=[{at='1s', do='kill', target='storage', for='1s'}, {at='3s', do='replace_storage', target='storage'}]")
	s.Expect = nil
	a, b, c := "127.0.0.1", "127.0.0.2", "127.0.0.3"
	shared := Part{
		Servers: []string{a, a, a}, Storage: []string{b, c, b, c, b, c, a}, Gateways: []string{b}, Fleet: []string{c},
		Port: freePorts(t), Start: agreedStart(), Drain: 6 * time.Second, Linger: time.Hour, TLS: Credentials(t.TempDir()),
	}
	if err := shared.TLS.Create(); err != nil {
		t.Fatal(err)
	}
	records, stop := runHosts(t, shared, func(ctx context.Context, part Part, o Options) error { return RunPart(ctx, s, part, o) })
	var backs []string
	for i := range shared.Servers {
		var back bytes.Buffer
		backs = append(backs, filepath.Join(t.TempDir(), "read-back"))
		err := ReadBack(t.Context(), s, []string{fmt.Sprint(a, ":", shared.Port+i)}, check.Slice{Number: i + 1, Of: 3}, shared.TLS, shared.Start, &back)
		if err := errors.Join(err, os.WriteFile(backs[i], back.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	stop()
	r, err := Merge(t.Context(), s, MergeOptions{Records: records, ReadBacks: backs})
	if err != nil {
		t.Fatal(err)
	}
	wantSafe(t, r, 2)
	if r.Server.StorageCores == 0 || r.Server.AllCores <= r.Server.StorageCores {
		t.Errorf("storage nodes used %v of all nodes' %v cores", r.Server.StorageCores, r.Server.AllCores)
	}
	if _, err := Merge(t.Context(), s, MergeOptions{Records: records, ReadBacks: backs[:2]}); err == nil || !strings.Contains(err.Error(), "every slice") {
		t.Errorf("a merge without one slice gave %v", err)
	}
}

// agreedStart leaves a cluster time to come up beside those of the other tests, since the hosts cannot put their start off.
func agreedStart() time.Time { return time.Now().Add(20 * time.Second).Round(time.Millisecond) }
