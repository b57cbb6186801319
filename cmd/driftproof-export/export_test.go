//go:build integration

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	lab "github.com/driftproof/driftproof/internal/testing/lab/bucket"
	"github.com/driftproof/driftproof/internal/version"
)

const shares, streams = 3, 12

func TestMain(m *testing.M) {
	if os.Getenv("TEST_EXPORT") != "" {
		main()
	} else {
		m.Run()
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, reached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !reached(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// trial is a cluster with a group, whose streams all have the same number of events.
type trial struct {
	t            *testing.T
	cluster      *driftprooftest.Cluster
	servers, env []string
	leases       []*driftproof.Lease
	each         int
}

func newTrial(t *testing.T) *trial {
	t.Parallel()
	r := &trial{t: t, cluster: driftprooftest.New(t, driftprooftest.Options{})}
	r.servers = r.cluster.Servers()
	client := r.cluster.Client(func(c *driftproof.Config) { c.Lease = time.Minute })
	check(t, client.Admin().PutGroup(t.Context(), driftproof.Group{Name: "out", Prefix: "scans/", Shares: shares, RebalanceDelay: 100 * time.Millisecond}))
	for i := range streams {
		lease, err := client.Acquire(t.Context(), fmt.Sprint("scans/", i))
		check(t, err)
		r.leases = append(r.leases, lease)
	}
	return r
}

// messageAt gives some events no subject, no payload, or one that is not text.
func messageAt(shard string, seq int) driftproof.Message {
	if seq%7 == 0 {
		return driftproof.Message{}
	}
	return driftproof.Message{Subject: fmt.Sprint("parcel ", seq%5), Data: fmt.Appendf(nil, "%s\xff%d", shard, seq)}
}

func (r *trial) grow(events int) {
	for _, l := range r.leases {
		var messages []driftproof.Message
		for i := range events {
			messages = append(messages, messageAt(l.Shard(), r.each+i+1))
		}
		_, err := l.AppendMessages(nil, messages...)
		check(r.t, err)
	}
	r.each += events
}

func (r *trial) command(args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], append(args, "--lease=2s")...)
	cmd.Env = append(os.Environ(), "TEST_EXPORT=1", "DRIFTPROOF_ADDR="+strings.Join(r.servers, ","))
	cmd.Env = append(cmd.Env, r.env...)
	return cmd
}

func (r *trial) start(args ...string) *exec.Cmd {
	cmd, log := r.command(args...), new(bytes.Buffer)
	cmd.Stderr = log
	check(r.t, cmd.Start())
	r.t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		if _ = cmd.Wait(); r.t.Failed() {
			r.t.Log(log)
		}
	})
	return cmd
}

// disturb has events arrive while copies are killed, paused past their leases, and stopped. The last is left running.
func (r *trial) disturb(exported func() int, args ...string) {
	flow := func(what string) {
		await(r.t, what, func() bool {
			r.grow(10)
			return exported() > (r.each-100)*streams && r.each%200 == 0
		})
	}
	killed := r.start(args...)
	flow("the first copy keeps up")
	check(r.t, killed.Process.Kill())
	paused := r.start(args...)
	flow("the second has taken over")
	check(r.t, paused.Process.Signal(syscall.SIGSTOP))
	stopped := r.start(args...)
	for range 30 {
		r.grow(10)
	}
	flow("the third has taken over")
	check(r.t, paused.Process.Signal(syscall.SIGCONT))
	flow("both keep up")
	check(r.t, stopped.Process.Signal(syscall.SIGTERM))
	check(r.t, stopped.Wait())
	r.grow(10)
	await(r.t, "all is exported", func() bool { return exported() >= r.each*streams })
}

// copied checks each stream's events in the order of their export. It counts those that are new.
type copied struct {
	t            *testing.T
	last         map[string]int
	new, repeats int
}

func (c *copied) take(shard string, seq int, subject string, data []byte) {
	if want := messageAt(shard, seq); subject != want.Subject || !bytes.Equal(data, want.Data) {
		c.t.Fatalf("event %d of %s is %q about %q", seq, shard, data, subject)
	} else if seq > c.last[shard]+1 {
		c.t.Fatalf("event %d of %s follows its event %d", seq, shard, c.last[shard])
	} else if seq <= c.last[shard] {
		c.repeats++
	} else {
		c.last[shard], c.new = seq, c.new+1
	}
}

func exportToParquet(t *testing.T, location string) *trial {
	r := newTrial(t)
	to, err := openStore(t.Context(), location)
	check(t, err)
	found, read := copied{t: t, last: map[string]int{}}, [shares]int{}
	r.disturb(func() int {
		for share := range shares {
			for to.read(t.Context(), (&series{share: share, latest: bookmark{File: read[share]}}).nextName(), func(data *io.SectionReader) error {
				rows, err := parquet.Read[row](data, data.Size())
				check(t, err)
				for _, e := range rows {
					found.take(e.Shard, int(e.Seq), e.Subject, e.Data)
				}
				return nil
			}) == nil {
				read[share]++
			}
		}
		return found.new
	}, "parquet", "out", location, "--new-folder", "--file-age=150ms")
	if found.repeats > 0 {
		t.Errorf("%d events are in two files", found.repeats)
	}
	return r
}

func TestAFolderGetsEachEventOnceThroughKillsAndPauses(t *testing.T) {
	dir := t.TempDir()
	r := exportToParquet(t, dir)
	out, err := exec.Command("duckdb", "-csv", "-noheader", "-c",
		fmt.Sprintf("SELECT count(*), count(DISTINCT (shard, seq)), count(subject), typeof(max(time)) FROM '%s/*/*.parquet'", dir)).CombinedOutput()
	if want := fmt.Sprintf("%d,%[1]d,%d,TIMESTAMP WITH TIME ZONE\n", r.each*streams, (r.each-r.each/7)*streams); err != nil || string(out) != want {
		t.Errorf("DuckDB says %q, and not %q: %v", out, want, err)
	}
}

func TestABucketGetsEachEventOnceThroughKillsAndPauses(t *testing.T) {
	location := os.Getenv("DRIFTPROOF_TEST_ARCHIVE")
	if location == "" {
		t.Fatal("source .ci/s3.sh first")
	}
	exportToParquet(t, strings.Replace(location, "?", "/export-"+rand.Text()+"?", 1))
}

func startKafka(t *testing.T) (brokers string) {
	kafka, err := kfake.NewCluster(kfake.SeedTopics(4, "scans"))
	check(t, err)
	t.Cleanup(kafka.Close)
	return strings.Join(kafka.ListenAddrs(), ",")
}

func TestKafkaGetsEachEventInItsStreamsOrderThroughKillsAndPauses(t *testing.T) {
	r, brokers := newTrial(t), startKafka(t)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(brokers, ",")...), kgo.ConsumeTopics("scans"), kgo.FetchMaxWait(50*time.Millisecond))
	check(t, err)
	defer consumer.Close()
	found, partitionOf := copied{t: t, last: map[string]int{}}, map[string]int32{}
	r.disturb(func() int {
		for record := range consumer.PollFetches(nil).RecordsAll() { //nolint:staticcheck // with no context it does not wait
			shard := string(record.Headers[0].Value)
			seq, err := strconv.Atoi(string(record.Headers[1].Value))
			check(t, err)
			if p, seen := partitionOf[shard]; seen && p != record.Partition || record.Value == nil {
				t.Fatalf("event %d of %s is in partition %d, with the value %v", seq, shard, record.Partition, record.Value)
			}
			i := slices.IndexFunc(r.leases, func(l *driftproof.Lease) bool { return l.Shard() == shard })
			if !slices.ContainsFunc(record.Headers, func(h kgo.RecordHeader) bool {
				return h.Key == "driftproof-token" && string(h.Value) == fmt.Sprint(r.leases[i].Token())
			}) {
				t.Fatalf("event %d of %s lacks its token, which alone tells it from one that a recovery has lost", seq, shard)
			}
			if header(record, historyHeader) == "" || header(record, timeHeader) != fmt.Sprint(record.Timestamp.UnixMilli()) {
				t.Fatalf("event %d of %s has the headers %q at %v", seq, shard, record.Headers, record.Timestamp)
			}
			partitionOf[shard] = record.Partition
			found.take(shard, seq, string(record.Key), record.Value)
		}
		return found.new
	}, "kafka", "out", "scans", "--brokers", brokers)
}

func TestTheProgramSaysItsVersion(t *testing.T) {
	cmd := exec.Command(os.Args[0], "--version")
	cmd.Env = append(os.Environ(), "TEST_EXPORT=1")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.HasPrefix(string(out), "driftproof-export "+version.String()) {
		t.Errorf("it gave %v: %s", err, out)
	}
}

func TestAKeyInAnArgumentIsNotRepeated(t *testing.T) {
	const key = "dp_ABCDEFGHIJKLMNOPQRSTUVWXYZ_made-up"
	for _, args := range [][]string{{"parquet", "out", "files", key}, {"parquet", "out", key}, {"--lease", key}} {
		cmd := exec.Command(os.Args[0], args...)
		cmd.Env = []string{"TEST_EXPORT=1"}
		if out, err := cmd.CombinedOutput(); err == nil || strings.Contains(string(out), key[:12]) || !strings.Contains(string(out), "holds an API key") {
			t.Errorf("%v gave %v: %s", args, err, out)
		}
	}
}

func TestAMissingTopicOrFolderIsNamed(t *testing.T) {
	r := newTrial(t)
	for want, args := range map[string][]string{
		`the topic "typo"`: {"kafka", "out", "typo", "--brokers", startKafka(t)},
		"create or mount":  {"parquet", "out", filepath.Join(t.TempDir(), "typo")},
		`"typo"`:           {"parquet", "typo", t.TempDir()},
	} {
		if out, err := r.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%v gave %v: %s", args, err, out)
		}
	}
}

// A broker refuses one request for good, as while a topic's rights or limits are being changed.
func TestKafkaGetsNoEventAheadOfOneThatItHasRefused(t *testing.T) {
	r := newTrial(t)
	kafka, err := kfake.NewCluster(kfake.SeedTopics(1, "scans"))
	check(t, err)
	defer kafka.Close()
	for range 4 {
		r.grow(5000)
	}
	refusals := 0
	kafka.ControlKey(int16(kmsg.Produce), func(request kmsg.Request) (kmsg.Response, error, bool) {
		kafka.KeepControl()
		produce := request.(*kmsg.ProduceRequest)
		if len(produce.Topics) == 0 {
			return nil, nil, false
		}
		topic := produce.Topics[0]
		var batch kmsg.RecordBatch
		if batch.ReadFrom(topic.Partitions[0].Records) != nil || batch.NumRecords < 6000 || refusals == 2 { // a full batch has a few more
			return nil, nil, false
		}
		refusals++
		response := produce.ResponseKind().(*kmsg.ProduceResponse)
		response.Topics = []kmsg.ProduceResponseTopic{{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.PolicyViolation.Code}}}}
		return response, nil, true
	})
	consumer, err := kgo.NewClient(kgo.SeedBrokers(kafka.ListenAddrs()...), kgo.ConsumeTopics("scans"), kgo.FetchMaxWait(50*time.Millisecond))
	check(t, err)
	defer consumer.Close()
	r.start("kafka", "out", "scans", "--brokers", strings.Join(kafka.ListenAddrs(), ","))
	found := copied{t: t, last: map[string]int{}}
	await(t, "all is exported", func() bool {
		for record := range consumer.PollFetches(nil).RecordsAll() { //nolint:staticcheck // with no context it does not wait
			seq, err := strconv.Atoi(string(record.Headers[1].Value))
			check(t, err)
			found.take(string(record.Headers[0].Value), seq, string(record.Key), record.Value)
		}
		return found.new == r.each*streams
	})
	if kafka.Close(); refusals == 0 {
		t.Error("no request was refused")
	}
}

func TestTheGroupSavesNoPositionPastTheEventsOfAnOpenFile(t *testing.T) {
	r := newTrial(t)
	admin := r.cluster.Client().Admin()
	dir := t.TempDir()
	copying := r.start("parquet", "out", dir, "--new-folder", "--file-age=1h")
	awaitPositions(t, dir)
	r.grow(10)
	needed := func() bool {
		readers, err := admin.UnreadBy(t.Context(), "scans/0", 2)
		check(t, err)
		return len(readers) > 0
	}
	await(t, "the copy has had its shares for a while", func() bool {
		group, err := admin.Pool(t.Context(), "out")
		if check(t, err); !needed() {
			t.Fatal("retention could delete events that are in no file")
		}
		return group.Held == shares && group.Lag > 4*time.Second
	})
	check(t, copying.Process.Signal(syscall.SIGTERM))
	check(t, copying.Wait())
	r.start(copying.Args[1 : len(copying.Args)-1]...)
	await(t, "the group has passed the closed files", func() bool { return !needed() })
}

// A share's first page goes into a file at once, which this bucket is slow to take.
func TestTheGroupSavesNoPositionPastAFirstPageThatIsInNoFile(t *testing.T) {
	r := newTrial(t)
	admin := r.cluster.Client().Admin()
	slow, release := context.WithCancel(t.Context())
	defer release()
	location := (&mock{before: func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".parquet") {
			<-slow.Done()
		}
		return false
	}}).serve(t)
	r.grow(10)
	r.env = lab.Env()
	r.start("parquet", "out", location, "--new-folder", "--file-age=150ms")
	needed := func() bool {
		readers, err := admin.UnreadBy(t.Context(), "scans/0", 2)
		check(t, err)
		return len(readers) > 0
	}
	var held time.Time
	await(t, "the copy has had its shares for a while", func() bool {
		group, err := admin.Pool(t.Context(), "out")
		if check(t, err); !needed() {
			t.Fatal("retention could delete events that are in no file")
		} else if held.IsZero() && group.Held == shares {
			held = time.Now()
		}
		return !held.IsZero() && time.Since(held) > 4*time.Second
	})
	release()
	await(t, "the group has passed the first file", func() bool { return !needed() })
}

func TestAShareWhoseFilesCannotBeWrittenCountsAsFailing(t *testing.T) {
	r, dir := newTrial(t), t.TempDir()
	admin := r.cluster.Client().Admin()
	for share := range shares { // the first file can be neither made nor found
		name := filepath.Join(dir, (&series{share: share}).nextName())
		check(t, os.MkdirAll(filepath.Dir(name), 0o700))
		check(t, os.Symlink("nowhere", name))
	}
	r.start("parquet", "out", dir, "--new-folder", "--file-age=150ms")
	await(t, "the group shows the failures", func() bool {
		r.grow(1)
		group, err := admin.Pool(t.Context(), "out")
		check(t, err)
		return group.Failing > 0 && group.Lag > 3*time.Second
	})
}
