//go:build integration

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// forgetGroups frees the tables, which belong to one group at a time.
func forgetGroups(t *testing.T) { runSQL(t, schema+"DELETE FROM shares") }

func runSQL(t *testing.T, statements string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), statements)
	must(t, err)
}

// shop is a cluster that is run by the real command, with empty tables. Each scan is the only one of its place.
type shop struct {
	t        *testing.T
	dir      string
	p        *projector
	stopDev  func()
	streams  []string
	appended int
}

func newShop(t *testing.T) *shop {
	s := &shop{t: t, dir: t.TempDir(), streams: []string{"scans/7", "scans/8", "scans/9"}}
	t.Setenv("PATH", s.dir+":"+os.Getenv("PATH"))
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	t.Setenv("DATABASE_URL", url)
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", s.dir, "./cmd/driftproof").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	runSQL(t, schema+"TRUNCATE scan_counts, shares, projections")
	s.dev("old", s.freePort(), "--servers", "1")
	s.sh("driftproof group create billing --prefix scans/ --shares 2")
	return s
}

func (s *shop) freePort() string {
	port, held, err := local.ReservePorts(3)
	must(s.t, err)
	s.t.Cleanup(func() { _ = held.Close() })
	return strconv.Itoa(port)
}

func (s *shop) dev(dir, port string, flags ...string) {
	cmd := exec.Command("driftproof", append([]string{"dev", "--dir", filepath.Join(s.dir, dir), "--port", port}, flags...)...) //nolint:noctx // stopDev ends it
	cmd.Stderr = s.t.Output()
	must(s.t, cmd.Start())
	s.stopDev = sync.OnceFunc(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	s.t.Cleanup(s.stopDev)
	s.t.Setenv("DRIFTPROOF_ADDR", "127.0.0.1:"+port)
	s.sh("driftproof status --wait --timeout 60s")
	p, err := connect(s.t.Context(), url, s.streams[0], time.Minute)
	must(s.t, err)
	s.t.Cleanup(func() { _ = p.client.Close() })
	s.p = p
}

func (s *shop) try(script string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), "sh", "-ec", script)
	cmd.Dir = s.dir
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s *shop) sh(script string) {
	s.t.Helper()
	if out, err := s.try(script); err != nil {
		s.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func (s *shop) restore() {
	_ = s.p.client.Close()
	s.stopDev()
	port := s.freePort()
	s.sh("driftproof restore backup new --longest-lease 0s --port " + port)
	s.dev("new", port)
}

// scan appends ten scans to each stream.
func (s *shop) scan() {
	for _, stream := range s.streams {
		s.sh(fmt.Sprintf("seq %d %d | driftproof append %s", s.appended+1, s.appended+10, stream))
	}
	s.appended += 10
}

// start runs a worker until the function that it returns is called.
func (s *shop) start(work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = work(ctx) })
	return func() { cancel(); running.Wait() }
}

func (s *shop) consume(group string) (stop func()) {
	return s.start(func(ctx context.Context) error { return s.p.consume(ctx, group) })
}

// awaitOnce waits until the tables have as many scans as some streams had, and fails if any has come twice.
func (s *shop) awaitOnce(streams int) {
	s.t.Helper()
	await(s.t, "every scan counted", func() bool {
		var places, scans int
		must(s.t, s.p.db.QueryRow(s.t.Context(), `SELECT count(*), coalesce(sum(scans), 0) FROM scan_counts`).Scan(&places, &scans))
		if scans != places {
			s.t.Fatalf("%d scans were counted for %d places", scans, places)
		}
		return places == streams*s.appended
	})
}

// refusals returns what keeps each share of a group from its first page.
func (s *shop) refusals(group string, shares int) map[string]string {
	var mu sync.Mutex
	refused := map[string]string{}
	stop := s.start(func(ctx context.Context) error {
		return s.p.client.Consume(ctx, group, func(share *driftproof.Share) error {
			position, err := s.p.claimShare(ctx, share)
			if err == nil {
				for _, err = range share.PagesFrom(position, driftproof.PageOptions{}) {
					break
				}
			}
			mu.Lock()
			refused[share.Name()] = fmt.Sprint(err)
			mu.Unlock()
			<-share.Draining().Done()
			return nil
		})
	})
	await(s.t, "each share tried", func() bool { mu.Lock(); defer mu.Unlock(); return len(refused) == shares })
	stop()
	return refused
}

// samples returns the code under a heading of the manual, block by block.
func samples(t *testing.T, page, heading string) (blocks []string) {
	text, err := os.ReadFile("../../docs/" + page)
	must(t, err)
	_, section, _ := strings.Cut(string(text), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, strings.TrimSpace(match[1]))
	}
	return blocks
}

// The tables have the only copy of the first scans, and the worker is behind when the backup is taken.
func TestAWorkerGoesOnThroughARestore(t *testing.T) {
	for _, isGroup := range []bool{true, false} {
		t.Run(fmt.Sprint("as a group: ", isGroup), func(t *testing.T) {
			s := newShop(t)
			work, streams := func() func() { return s.consume("billing") }, len(s.streams)
			if !isGroup {
				work, streams = func() func() { return s.start(s.p.run) }, 1
			}
			stop := work()
			s.scan()
			s.awaitOnce(streams)
			stop()
			s.sh("driftproof trim scans/7 --all --force")
			s.scan()
			s.sh("driftproof backup backup --new-folder")
			s.restore()
			s.scan()
			defer work()()
			s.awaitOnce(streams)
		})
	}
}

func TestTheManualsWayBackToAFork(t *testing.T) {
	s, steps := newShop(t), samples(t, "operate/recovery.md", "A position of your own")
	stop := s.consume("billing")
	s.scan()
	s.sh("driftproof backup backup --new-folder")
	s.scan()
	s.awaitOnce(len(s.streams))
	stop()
	s.restore()
	applied := s.appended
	s.appended -= 10
	s.scan()
	s.scan()

	undo := map[string]bool{}
	for share, refusal := range s.refusals("billing", 2) {
		advice := regexp.MustCompile(`the mark (\S+) .*position (\S+)$`).FindStringSubmatch(refusal)
		if advice == nil {
			continue // it had no stream, and had not passed the fork
		}
		for _, stream := range s.streams {
			said, _ := s.try(strings.NewReplacer("scans/7", stream, "2042", strconv.Itoa(applied+1), "MARK", advice[1]).Replace(steps[0]))
			lost := regexp.MustCompile(`numbers from (\d+) on`).FindStringSubmatch(said)
			if lost == nil {
				t.Fatal(said)
			}
			undo[fmt.Sprintf("DELETE FROM scan_counts WHERE stream = '%s' AND convert_from(place, 'UTF8')::int >= %s", stream, lost[1])] = true
		}
		undo[strings.NewReplacer("POSITION", advice[2], "billing/0", share).Replace(steps[1])] = true
	}
	for statement := range undo {
		runSQL(t, statement)
	}
	defer s.consume("billing")()
	s.awaitOnce(len(s.streams))
}

func TestTheManualsWaysToMoreSharesAndToNewTables(t *testing.T) {
	s, steps := newShop(t), samples(t, "guide/consumer-groups.md", "More shares")
	s.scan()
	stop := s.consume("billing")
	create, peek, _ := strings.Cut(steps[0], "\n")
	s.sh(create)
	for _, share := range []string{"--share 0", "--share 1"} {
		await(t, "the share catch up", func() bool {
			said, _ := s.try(strings.Replace(peek, "--share 0", share, 1))
			return strings.Contains(said, "caught up")
		})
	}
	stop()
	for share, refusal := range s.refusals("billing2", 16) {
		if !strings.Contains(refusal, "another group would apply") {
			t.Errorf("beside the old group's positions, %s gave %s", share, refusal)
		}
	}
	s.sh(steps[1])
	s.scan()
	stop = s.consume("billing2")
	s.awaitOnce(len(s.streams))
	stop()

	const rule = "driftproof retention set scans/ --prefix --max-age 7d --wait-for "
	s.sh(rule + "billing2")
	steps = samples(t, "guide/consumer-groups.md", "Rebuilding the tables")
	last := strings.Replace(steps[1], "delete billing", "delete billing2", 1)
	s.sh(steps[0])
	if said, err := s.try("set +e\n" + last); err == nil { // as when it is pasted
		t.Fatalf("while the rule waits for the old group, the last step gave %s", said)
	}
	s.awaitOnce(len(s.streams))
	s.sh(rule + "billing3")
	s.sh(last)
	defer s.consume("billing3")()
	s.awaitOnce(len(s.streams))
}
