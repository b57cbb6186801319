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
	"syscall"
	"testing"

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
	stream, err := n.js.Stream(t.Context(), "SCANS_0")
	sourcetest.Check(t, err)
	sourcetest.Check(t, stream.Purge(t.Context(), jetstream.WithPurgeSequence(3)))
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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sourcetest.Check(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	once := sync.OnceFunc(act)
	relay := func(worker net.Conn) {
		defer worker.Close()
		server, err := net.Dial("tcp", strings.TrimPrefix(n.url, "nats://"))
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(worker, server) }()
		for lines := bufio.NewReader(worker); err == nil; {
			var line string
			if line, err = lines.ReadString('\n'); strings.Contains(line, text) {
				once()
			}
			_, _ = io.WriteString(server, line) // a failure shows in the worker
		}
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
	stream, err := n.js.Stream(t.Context(), "SCANS_0")
	sourcetest.Check(t, err)
	sourcetest.Check(t, stream.Purge(t.Context()))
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
