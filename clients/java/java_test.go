//go:build integration

// Package java_test runs those of the Java client's own tests that need a cluster. Source .ci/java.sh first.
package java_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/testing/jvm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var secure = driftprooftest.Options{Servers: 1, Secure: true}

// run returns what a program prints when it is run against the cluster.
func run(t *testing.T, cluster *driftprooftest.Cluster, argv []string, env ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(append(os.Environ(), env...), "DRIFTPROOF_ADDR="+cluster.Leader(), "DRIFTPROOF_CA="+cluster.CAFile(), "DRIFTPROOF_KEY="+cluster.Config().Key)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

// rewindBeforeASnapshot sets StateIT's cases up, since the Java client has no admin's calls.
func rewindBeforeASnapshot(t *testing.T, c *driftproof.Client) {
	ctx := t.Context()
	must(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "trimmed", Partitions: 1}))
	must(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "rewound", Shards: 1, Partitions: 1}))
	p, err := c.NewProducer(ctx, "trimmed", driftproof.ProducerOptions{})
	must(t, err)
	must(t, p.Publish(ctx, make([]driftproof.Message, 5)...))
	_, err = c.Admin().Trim(ctx, "trimmed/0", 5)
	must(t, err)
	store, err := c.Acquire(ctx, "kept-state/rewound/0")
	must(t, err)
	_, err = store.Append([]byte("1 1 5"+inbox.SuffixOf("trimmed")), []byte("the state"))
	must(t, errors.Join(err, store.Release(ctx)))

	must(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "whole", Partitions: 1}))
	p, err = c.NewProducer(ctx, "whole", driftproof.ProducerOptions{})
	must(t, err)
	must(t, p.Publish(ctx, make([]driftproof.Message, 5)...))
	for _, pool := range []string{"ahead", "joined", "rebuilt"} {
		must(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: pool, Shards: 1, Partitions: 1}))
		must(t, c.Admin().Seek(ctx, pool+"/block/0", driftproof.SeekOptions{Cursor: []byte("2" + inbox.SuffixOf("whole"))}))
	}
	for pool, cursor := range map[string]string{"ahead": "1 1 5", "rebuilt": "1 1 3"} {
		store, err = c.Acquire(ctx, "kept-state/"+pool+"/0")
		must(t, err)
		_, err = store.Append([]byte(cursor+inbox.SuffixOf("whole")), []byte("the state"))
		must(t, errors.Join(err, store.Release(ctx)))
	}
}

func TestJavaInterface(t *testing.T) {
	cluster, other := driftprooftest.New(t, secure), driftprooftest.New(t, secure)
	admin := cluster.Client().Admin()
	must(t, admin.PutPool(t.Context(), driftproof.Pool{Name: "one", Shards: 1}))
	must(t, admin.PutPool(t.Context(), driftproof.Pool{Name: "tracked", Shards: 2, Partitions: 2}))
	must(t, admin.PutInbox(t.Context(), driftproof.Inbox{Name: "arrivals", Partitions: 2}))
	must(t, admin.PutInbox(t.Context(), driftproof.Inbox{Name: "timed-inbox", Partitions: 2}))
	must(t, admin.PutInbox(t.Context(), driftproof.Inbox{Name: "single", Partitions: 1}))
	must(t, admin.PutInbox(t.Context(), driftproof.Inbox{Name: "ordered", Partitions: 1}))
	must(t, admin.PutInbox(t.Context(), driftproof.Inbox{Name: "counting", Partitions: 1}))
	must(t, admin.PutPool(t.Context(), driftproof.Pool{Name: "counted", Shards: 1, Partitions: 1}))
	must(t, admin.PutPool(t.Context(), driftproof.Pool{Name: "exiting", Shards: 1}))
	rewindBeforeASnapshot(t, cluster.Client())
	repository := filepath.Join(jvm.Programs(t), "../../repository")
	run(t, cluster, []string{"mvn", "--offline", "--batch-mode", "-Dmaven.repo.local=" + repository, "surefire:test", "-Dtest=*IT"}, "ANOTHER_CA="+other.CAFile())
}

// The manual's first block of code is a program. Each of the others is compiled, and is run if it says what it prints.
func TestJavaManualCompilesAndPrintsWhatItSays(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/java.md")
	must(t, err)
	blocks := regexp.MustCompile("(?s)```java\n(.*?)```").FindAllStringSubmatch(string(manual), -1)
	imports, program, _ := strings.Cut(blocks[0][1], "\n\n")
	var steps, want strings.Builder
	for _, block := range blocks[1:] {
		printed := regexp.MustCompile(`(?m)^// (.*\n)`).FindAllStringSubmatch(block[1], -1)
		for _, line := range printed {
			want.WriteString(line[1])
		}
		if len(printed) == 0 {
			steps.WriteString("if (false) ")
		}
		steps.WriteString("{\n" + block[1] + "}\n")
	}
	source := filepath.Join(t.TempDir(), "Manual.java")
	must(t, os.WriteFile(source, []byte(imports+`
		import java.util.List;
		class Manual {
			static void bill(List<Event> events) {}
			public static void main(String[] arguments) throws Exception {
				try (Client client = Client.connect()) {`+steps.String()+"}}}\n"+program), 0o600))
	if got := run(t, driftprooftest.New(t, secure), jvm.Command(t, source)); got != want.String() || got == "" {
		t.Fatalf("it printed\n%s\nand not\n%s", got, want.String())
	}
}

// The two records stand in for OpenTelemetry's meter and histogram.
func TestJavaManualRecordsWaits(t *testing.T) {
	page, err := os.ReadFile("../../docs/operate/monitoring.md")
	must(t, err)
	source := filepath.Join(t.TempDir(), "Waits.java")
	must(t, os.WriteFile(source, []byte(`
		import io.github.driftproof.*;
		class Waits {
			record DoubleHistogram(java.util.concurrent.CompletableFuture<Double> first) {
				void record(double value) { first.complete(value); }
			}
			record Meter() {
				Meter histogramBuilder(String name) { return this; }
				Meter setUnit(String unit) { return this; }
				DoubleHistogram build() { return new DoubleHistogram(new java.util.concurrent.CompletableFuture<>()); }
			}
			public static void main(String[] arguments) throws Exception {
				Meter meter = new Meter();
				`+regexp.MustCompile("(?s)```java\n(.*?)```").FindStringSubmatch(string(page))[1]+`
				client.acquire("dock-9").append(Message.of("loaded"));
				System.out.print(waits.first().join() > 0);
				client.close();
			}
		}`), 0o600))
	if got := run(t, driftprooftest.New(t, secure), jvm.Command(t, source)); got != "true" {
		t.Fatalf("it printed %q", got)
	}
}
