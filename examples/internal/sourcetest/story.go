//go:build integration

package sourcetest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// Story tests one worker on partition 0, while something happens to the source. Each scan is a letter.
type Story struct {
	*trial
	publish Publish
	worker  *exec.Cmd
}

// NewStory starts a cluster. The variable env, as NAME=VALUE, tells a worker where the source is.
func NewStory(t *testing.T, env string, publish Publish) *Story {
	return &Story{trial: newTrial(t, driftprooftest.Options{Servers: 1}, 1, env), publish: publish}
}

// Publish adds scans of one parcel to the source.
func (s *Story) Publish(scans string) {
	for _, scan := range []byte(scans) {
		Check(s.t, s.publish(0, "parcel", []byte{scan}))
	}
}

// StartWorker runs the example.
func (s *Story) StartWorker() { s.worker = s.startWorker("worker") }

// StartWorkerWith runs the example with another variable for where the source is.
func (s *Story) StartWorkerWith(env string) {
	s.env = env
	s.StartWorker()
}

// StopWorker sends SIGTERM, and checks that the worker hands its block on and exits cleanly.
func (s *Story) StopWorker() {
	Check(s.t, s.worker.Process.Signal(syscall.SIGTERM))
	Await(s.t, "the block is free", func() bool { return !s.block(0).Held })
	Check(s.t, s.worker.Wait())
}

// StoreAndStop has a worker store the first scans.
func (s *Story) StoreAndStop(scans string) {
	s.Publish(scans)
	s.StartWorker()
	s.AwaitStored(scans)
	s.StopWorker()
}

func (r *trial) stored() string { return strings.Join(r.events(), "") }

func (r *trial) events() (scans []string) {
	for page, err := range r.client.Feed(r.t.Context(), driftproof.FeedOptions{Prefix: "scans/"}) {
		Check(r.t, err)
		for _, e := range page.Events {
			scans = append(scans, string(e.Data))
		}
	}
	return scans
}

// AwaitStored waits until exactly these scans are stored.
func (s *Story) AwaitStored(scans string) {
	s.t.Helper()
	Await(s.t, scans+" are stored", func() bool { return len(s.stored()) >= len(scans) })
	if got := s.stored(); got != scans {
		s.t.Fatalf("%s are stored, and not %s", got, scans)
	}
}

// CheckEvents checks how many events are stored, including empty ones.
func (s *Story) CheckEvents(count int) {
	s.t.Helper()
	if got := s.events(); len(got) != count {
		s.t.Fatalf("the events %q are stored, and there should be %d", got, count)
	}
}

// AwaitCursor waits until the cursor has passed this many numbers.
func (s *Story) AwaitCursor(count int) {
	Await(s.t, fmt.Sprint("the cursor is at ", count), func() bool { return strings.HasPrefix(string(s.block(0).Cursor), fmt.Sprint(count, " ")) })
}

// AwaitNoteOfDrop waits until the cursor says that the source has dropped all stored scans.
func (s *Story) AwaitNoteOfDrop() {
	Await(s.t, "the cursor notes the drop", func() bool { return strings.HasSuffix(string(s.block(0).Cursor), "~") })
}

// AwaitLog waits until the latest worker has logged a text so many times.
func (s *Story) AwaitLog(text string, times int) {
	s.t.Helper()
	Await(s.t, "the worker logs "+text, func() bool {
		said, err := os.ReadFile(s.outputs[len(s.outputs)-1])
		Check(s.t, err)
		return strings.Count(string(said), text) >= times
	})
}

// CheckLogLacks fails if the latest worker has logged a text.
func (s *Story) CheckLogLacks(text string) {
	s.t.Helper()
	said, err := os.ReadFile(s.outputs[len(s.outputs)-1])
	if Check(s.t, err); strings.Contains(string(said), text) {
		s.t.Errorf("the worker has logged %q", text)
	}
}

// AwaitRefusal checks that one grant after another fails for the reason, and that only these scans are stored.
func (s *Story) AwaitRefusal(reason, scans string) {
	s.t.Helper()
	s.AwaitLog(reason, 3)
	s.AwaitStored(scans)
}

// ResumeFromACount checks that a worker goes on from a cursor that is a number alone, as earlier examples saved it.
func (s *Story) ResumeFromACount() {
	client := s.cluster.Client()
	go func() {
		_ = client.WorkBlocks(s.t.Context(), "scans", func(b *driftproof.Block) error { // it ends with the client
			defer func() { <-b.Draining().Done() }()
			return b.Append([]byte("2"))
		})
	}()
	Await(s.t, "the cursor is saved", func() bool { return string(s.block(0).Cursor) == "2" })
	Check(s.t, client.Close())
	s.Publish("abcd")
	s.StartWorker()
	s.AwaitStored("cd")
}

// SilentAddress returns an address that accepts connections and never answers.
func SilentAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

// CutOffWorker checks that every partition is stored, though one of two workers has a variable that leads to no source.
func CutOffWorker(t *testing.T, env, cutOff string, publish Publish) {
	const partitions = 4
	r := newTrial(t, driftprooftest.Options{Servers: 1}, partitions, cutOff)
	for p := range partitions {
		Check(t, publish(p, "parcel", []byte("a")))
	}
	r.startWorker("cut-off")
	Await(t, "the first worker has the blocks", func() bool { return r.block(0).Held })
	r.env = env
	r.startWorker("healthy")
	Await(t, "every partition is stored", func() bool { return len(r.stored()) == partitions })
}
