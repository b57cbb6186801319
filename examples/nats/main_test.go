//go:build integration

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/driftproof/driftproof/examples/internal/sourcetest"
)

func TestMain(m *testing.M) { sourcetest.Main(m, run) }

// broker is the nats-server that is on the PATH.
type broker struct {
	t       *testing.T
	process *exec.Cmd
	url     string
	js      jetstream.JetStream
}

// startNATS makes a stream for each partition.
func startNATS(t *testing.T, store string) *broker {
	t.Parallel()
	n := &broker{t: t}
	n.start(store, "-1")
	for p := range sourcetest.Partitions {
		n.createStream(p)
	}
	return n
}

func (n *broker) start(store, port string) {
	dir := n.t.TempDir()
	n.process = exec.Command("nats-server", "--jetstream", "--store_dir", store, "--addr", "127.0.0.1", "--port", port, "--ports_file_dir", dir)
	sourcetest.Start(n.t, n.process)
	var ports struct{ Nats []string }
	sourcetest.Await(n.t, "NATS listens", func() bool {
		data, _ := os.ReadFile(filepath.Join(dir, fmt.Sprintf("nats-server_%d.ports", n.process.Process.Pid)))
		return json.Unmarshal(data, &ports) == nil && len(ports.Nats) > 0
	})
	n.url = ports.Nats[0]
	conn, err := nats.Connect(n.url, nats.Timeout(sourcetest.Patience), nats.NoReconnect())
	sourcetest.Check(n.t, err)
	n.t.Cleanup(conn.Close)
	n.js, err = jetstream.New(conn, jetstream.WithDefaultTimeout(sourcetest.Patience))
	sourcetest.Check(n.t, err)
}

func (n *broker) createStream(p int) {
	_, err := n.js.CreateStream(n.t.Context(), jetstream.StreamConfig{Name: fmt.Sprint("SCANS_", p), Subjects: []string{fmt.Sprintf("scans.%d.*", p)}})
	sourcetest.Check(n.t, err)
}

// restart kills the server, and starts it on the same port.
func (n *broker) restart(store string) {
	sourcetest.Check(n.t, n.process.Process.Kill())
	_ = n.process.Wait() // it was killed
	n.start(store, n.url[strings.LastIndexByte(n.url, ':')+1:])
}

func (n *broker) env() string { return "NATS_URL=" + n.url }

func (n *broker) publish(partition int, parcel string, scan []byte) error {
	_, err := n.js.Publish(n.t.Context(), fmt.Sprintf("scans.%d.%s", partition, parcel), scan)
	return err
}

func (n *broker) purge(options ...jetstream.StreamPurgeOpt) {
	stream, err := n.js.Stream(n.t.Context(), "SCANS_0")
	sourcetest.Check(n.t, err)
	sourcetest.Check(n.t, stream.Purge(n.t.Context(), options...))
}

func TestEachScanIsStoredOnceAndInOrder(t *testing.T) {
	n := startNATS(t, t.TempDir())
	sourcetest.Run(t, n.env(), n.publish)
}

func TestACursorThatIsOnlyANumberStillWorks(t *testing.T) {
	n := startNATS(t, t.TempDir())
	sourcetest.NewStory(t, n.env(), n.publish).ResumeFromACount()
}

func TestScansThatNATSHasDroppedAreNotSkipped(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.StoreAndStop("a")
	s.Publish("bc")
	n.purge(jetstream.WithPurgeSequence(3))
	s.StartWorker()
	s.AwaitRefusal("dropped the items 2 to 2", "a")
}

func TestARecreatedStreamIsRefused(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitStored("abc")
	sourcetest.Check(t, n.js.DeleteStream(t.Context(), "SCANS_0"))
	n.createStream(0)
	s.Publish("vwxyz")
	s.AwaitRefusal("created again", "abc")
}

// before returns the address of a proxy, which calls act before it first passes on a request that has the text.
func (n *broker) before(text string, act func()) string {
	once := sync.OnceFunc(act)
	return n.proxy(func(line string) string {
		if strings.Contains(line, text) {
			once()
		}
		return line
	})
}

// proxy returns the address of a proxy that passes each line, in either direction, through a function.
func (n *broker) proxy(pass func(line string) string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sourcetest.Check(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	copyLines := func(to, from net.Conn) {
		lines := bufio.NewReader(from)
		for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
			_, _ = io.WriteString(to, pass(line)) // a failure shows in the worker
		}
	}
	relay := func(worker net.Conn) {
		defer worker.Close()
		server, err := net.Dial("tcp", strings.TrimPrefix(n.url, "nats://"))
		if err != nil {
			return
		}
		defer server.Close()
		go copyLines(worker, server)
		copyLines(server, worker)
	}
	go func() {
		for worker, err := listener.Accept(); err == nil; worker, err = listener.Accept() {
			go relay(worker)
		}
	}()
	return "nats://" + listener.Addr().String()
}

func TestAStreamThatIsRecreatedJustAfterItWasCheckedIsRefused(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitStored("abc")
	n.purge()
	s.AwaitNoteOfDrop()
	s.StopWorker()
	s.StartWorkerWith("NATS_URL=" + n.before("CONSUMER.CREATE", func() {
		sourcetest.Check(t, n.js.DeleteStream(t.Context(), "SCANS_0"))
		n.createStream(0)
		s.Publish("vwxyz")
	}))
	s.AwaitRefusal("created again", "abc")
}

// JetStream syncs every 2 minutes by default, so a power loss takes a stream's tail. An earlier copy of the store stands in for that.
func TestARestartOfNATSIsHarmlessUnlessItLosesItsTail(t *testing.T) {
	store, synced := t.TempDir(), t.TempDir()
	n := startNATS(t, store)
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("ab")
	s.StartWorker()
	s.AwaitStored("ab")
	n.restart(store)
	sourcetest.Check(t, os.CopyFS(synced, os.DirFS(store)))
	s.Publish("cd")
	s.AwaitStored("abcd")
	n.restart(synced)
	s.Publish("wxyz")
	s.AwaitRefusal("item 4 is not the one that was stored", "abcd")
}

func TestAWorkerNoticesThatNATSIsSilentAndStillStops(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("a")
	s.StartWorker()
	s.AwaitStored("a")
	sourcetest.Check(t, n.process.Process.Signal(syscall.SIGSTOP))
	s.AwaitLog("a handler failed", 1)
	s.StopWorker()
}

func TestAWorkerLeavesNoConsumerBehind(t *testing.T) {
	n := startNATS(t, t.TempDir())
	sourcetest.NewStory(t, n.env(), n.publish).StoreAndStop("a")
	stream, err := n.js.Stream(t.Context(), "SCANS_0")
	if sourcetest.Check(t, err); stream.CachedInfo().State.Consumers != 0 {
		t.Errorf("the stream has %d consumers", stream.CachedInfo().State.Consumers)
	}
}

// In a cluster, a stream in memory keeps its time of creation when its server restarts. A proxy that hides that time stands in for this.
func TestAQuietStreamThatBeginsAgainIsRefused(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("abc")
	n.purge()
	beginAgain := sync.OnceFunc(func() {
		sourcetest.Check(t, n.js.DeleteStream(t.Context(), "SCANS_0"))
		n.createStream(0)
		s.Publish("vwxyz")
	})
	s.StartWorkerWith("NATS_URL=" + n.proxy(func(line string) string {
		if strings.Contains(line, "CONSUMER.CREATE") {
			beginAgain()
		}
		return strings.ReplaceAll(line, `"created"`, `"unknown"`)
	}))
	s.AwaitRefusal("no longer matches", "")
}

func TestTheFirstGrantStartsThoughTheOldestScansGo(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("abcd")
	s.StartWorkerWith("NATS_URL=" + n.before("CONSUMER.CREATE", func() { n.purge(jetstream.WithPurgeSequence(3)) }))
	s.AwaitStored("cd")
}

// Nothing then shows that the older ones are those that were stored.
func TestAWorkerStopsIfTheLastScanWentBeforeOlderOnes(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.Publish("ab")
	s.StartWorker()
	s.AwaitStored("ab")
	stream, err := n.js.Stream(t.Context(), "SCANS_0")
	sourcetest.Check(t, err)
	sourcetest.Check(t, stream.DeleteMsg(t.Context(), 2))
	s.StopWorker()
	s.Publish("c")
	s.StartWorker()
	s.AwaitRefusal("before older ones", "ab")
}

func TestAHeaderNamedStatusStopsNothing(t *testing.T) {
	n := startNATS(t, t.TempDir())
	s := sourcetest.NewStory(t, n.env(), n.publish)
	for _, status := range []string{"delivered", "100", "400", "408", "503"} {
		_, err := n.js.PublishMsg(t.Context(), &nats.Msg{Subject: "scans.0.parcel", Header: nats.Header{"Status": {status}}})
		sourcetest.Check(t, err)
	}
	s.StoreAndStop("a")
	s.CheckEvents(6)
}

func TestAMarkerOfNATSIsNoScan(t *testing.T) {
	n := startNATS(t, t.TempDir())
	_, err := n.js.UpdateStream(t.Context(), jetstream.StreamConfig{Name: "SCANS_0", Subjects: []string{"scans.0.*"}, AllowMsgTTL: true, SubjectDeleteMarkerTTL: time.Hour, MaxMsgsPerSubject: 1})
	sourcetest.Check(t, err)
	_, err = n.js.Publish(t.Context(), "scans.0.parcel", []byte("a"), jetstream.WithMsgTTL(time.Second))
	sourcetest.Check(t, err)
	sourcetest.Await(t, "NATS adds a marker", func() bool {
		stream, err := n.js.Stream(t.Context(), "SCANS_0")
		return err == nil && stream.CachedInfo().State.FirstSeq == 2 && stream.CachedInfo().State.LastSeq == 2
	})
	s := sourcetest.NewStory(t, n.env(), n.publish)
	s.StartWorker()
	s.AwaitCursor(2)
	s.CheckEvents(0)
}

func TestAQuietStreamThatAnotherRepublishesIntoHasLostNothing(t *testing.T) {
	n := startNATS(t, t.TempDir())
	_, err := n.js.UpdateStream(t.Context(), jetstream.StreamConfig{Name: "SCANS_0", Subjects: []string{"scans.0.*"}, AllowDirect: true})
	sourcetest.Check(t, err)
	_, err = n.js.CreateStream(t.Context(), jetstream.StreamConfig{Name: "GATES", Subjects: []string{"gates.*"},
		RePublish: &jetstream.RePublish{Source: "gates.*", Destination: "scans.0.{{wildcard(1)}}"}})
	sourcetest.Check(t, err)
	s := sourcetest.NewStory(t, n.env(), func(_ int, parcel string, scan []byte) error {
		_, err := n.js.Publish(t.Context(), "gates."+parcel, scan)
		return err
	})
	var checks atomic.Int32
	s.StartWorkerWith("NATS_URL=" + n.proxy(func(line string) string {
		if strings.Contains(line, ".GET.SCANS_0") {
			checks.Add(1)
		}
		return line
	}))
	s.Publish("a")
	s.AwaitStored("a")
	sourcetest.Await(t, "the worker has read the scan again twice", func() bool { return checks.Load() >= 2 })
	s.CheckLogLacks("has lost items")
}
