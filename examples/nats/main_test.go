//go:build integration

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/driftproof/driftproof/examples/internal/sourcetest"
)

func TestMain(m *testing.M) { sourcetest.Main(m, run) }

// startNATS runs the nats-server that is on the PATH, and makes a stream for each partition.
func startNATS(t *testing.T) jetstream.JetStream {
	dir := t.TempDir()
	server := exec.Command("nats-server", "--jetstream", "--store_dir", dir, "--addr", "127.0.0.1", "--port", "-1", "--ports_file_dir", dir)
	sourcetest.Start(t, server)
	var ports struct{ Nats []string }
	sourcetest.Await(t, "NATS listens", func() bool {
		data, _ := os.ReadFile(filepath.Join(dir, fmt.Sprintf("nats-server_%d.ports", server.Process.Pid)))
		return json.Unmarshal(data, &ports) == nil && len(ports.Nats) > 0
	})
	t.Setenv("NATS_URL", ports.Nats[0])
	conn, err := nats.Connect(ports.Nats[0], nats.Timeout(sourcetest.Patience))
	sourcetest.Check(t, err)
	t.Cleanup(conn.Close)
	js, err := jetstream.New(conn, jetstream.WithDefaultTimeout(sourcetest.Patience))
	sourcetest.Check(t, err)
	for p := range sourcetest.Partitions {
		_, err := js.CreateStream(t.Context(), jetstream.StreamConfig{Name: fmt.Sprint("SCANS_", p), Subjects: []string{fmt.Sprintf("scans.%d.*", p)}})
		sourcetest.Check(t, err)
	}
	return js
}

func TestEachScanIsStoredOnceAndInOrder(t *testing.T) {
	js := startNATS(t)
	sourcetest.Run(t, func(partition int, parcel string, scan []byte) error {
		_, err := js.Publish(t.Context(), fmt.Sprintf("scans.%d.%s", partition, parcel), scan)
		return err
	})
}

func TestScansThatNATSHasDroppedAreNotSkipped(t *testing.T) {
	js := startNATS(t)
	for range 3 {
		_, err := js.Publish(t.Context(), "scans.0.a", nil)
		sourcetest.Check(t, err)
	}
	stream, err := js.Stream(t.Context(), "SCANS_0")
	sourcetest.Check(t, err)
	sourcetest.Check(t, stream.Purge(t.Context(), jetstream.WithPurgeSequence(3)))
	err = readAfter(t.Context(), js, 0, []byte("1"), func(position []byte, _ string, _ []byte) error { return fmt.Errorf("got %s", position) })
	if err == nil || !strings.Contains(err.Error(), "message 3 where 2 was due") {
		t.Fatal(err)
	}
}
