// Command harborline tells a story on a real three-server cluster: a worker freezes, another takes
// over, the leader is killed, the first worker wakes and is refused, and the stream is whole.
//
// The part to copy into a program of your own is worker.go.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
)

const (
	storyTimeout = 2 * time.Minute
	// scansPerAct is how many appends the story lets pass between its events.
	scansPerAct = 25
)

func main() {
	cli.RunIfChild() // the servers are copies of this program, and so are the workers
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if name := os.Getenv(workerEnv); name != "" {
		err = work(ctx, name)
	} else {
		err = tellStory(ctx, os.Stdout)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "harborline:", err)
		os.Exit(1)
	}
}

type story struct {
	out     io.Writer
	began   time.Time
	cluster *local.Cluster
	client  *driftproof.Client
	ada, bo *worker
}

func tellStory(ctx context.Context, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, storyTimeout)
	defer cancel()
	dir, err := os.MkdirTemp("", "harborline-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s := &story{out: out, began: time.Now()}
	if s.cluster, err = local.Open(local.Config{Dir: dir, Servers: 3}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.end()) }()
	for _, act := range []func(context.Context) error{s.start, s.hire, s.freeze, s.killLeader, s.wake, s.readBack} {
		if err := act(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *story) say(format string, args ...any) {
	fmt.Fprintf(s.out, "%5.1fs  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

func (s *story) start(ctx context.Context) (err error) {
	fmt.Fprintf(s.out, "Harborline scans parcels. Each scan at %s must be stored once and in order, whatever fails.\n\n", shard)
	if err := s.cluster.Start(ctx); err != nil {
		return err
	}
	for _, n := range s.cluster.Servers {
		s.say("Server %d runs as process %d, at %s.", n.ID, n.PID(), n.Door)
	}
	s.client, err = driftproof.Dial(ctx, driftproof.Config{Addrs: s.cluster.Addrs(), IgnoreEnv: true})
	return err
}

func (s *story) hire(ctx context.Context) (err error) {
	if s.ada, err = startWorker("Ada", s.cluster.Addrs()); err != nil {
		return err
	}
	grant, err := s.ada.await(ctx, 1, granted)
	if err != nil {
		return err
	}
	s.say("Worker Ada (process %d) holds %s under token %d, on a lease of %v.", s.ada.PID(), shard, grant.Token, lease)
	if s.bo, err = startWorker("Bo", s.cluster.Addrs()); err != nil {
		return err
	}
	s.say("Worker Bo (process %d) queues for it.", s.bo.PID())
	if _, err = s.ada.await(ctx, scansPerAct, stored); err == nil {
		s.say("Ada has appended scans 1 to %d.", s.ada.last.Position)
	}
	return err
}

func (s *story) freeze(ctx context.Context) error {
	if err := s.ada.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	s.say("ADA FREEZES (SIGSTOP), in the middle of her work.")
	grant, err := s.bo.await(ctx, 1, granted)
	if err != nil {
		return err
	}
	s.say("Her lease has run out. Bo holds %s under token %d, and its cursor says: go on after scan %d.", shard, grant.Token, grant.Position)
	if _, err = s.bo.await(ctx, scansPerAct, stored); err == nil {
		s.say("Bo has appended scans %d to %d.", grant.Position+1, s.bo.last.Position)
	}
	return err
}

func (s *story) killLeader(ctx context.Context) error {
	old, err := s.leader(ctx, 0)
	if err != nil {
		return err
	}
	s.cluster.Servers[old-1].Kill()
	s.say("THE LEADER, SERVER %d, IS KILLED (SIGKILL).", old)
	if err := s.bo.catchUp(ctx); err != nil {
		return err
	}
	before := s.bo.last.Position
	next, err := s.leader(ctx, old)
	if err != nil {
		return err
	}
	s.say("Server %d leads.", next)
	if _, err = s.bo.await(ctx, scansPerAct, stored); err == nil {
		s.say("Bo kept his lease and saw no error. He has appended scans %d to %d.", before+1, s.bo.last.Position)
	}
	return err
}

// leader waits for a leader other than the given one.
func (s *story) leader(ctx context.Context, not uint64) (uint64, error) {
	for {
		status, err := s.client.Admin().Status(ctx)
		if err != nil || (status.Leader != 0 && status.Leader != not) {
			return status.Leader, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *story) wake(ctx context.Context) error {
	if err := s.ada.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	s.say("ADA WAKES (SIGCONT) and carries on as if no time had passed.")
	refusal, err := s.ada.await(ctx, 1, refused)
	if err == nil {
		s.say("Her scan %d is refused: %s.", refusal.Position, refusal.Error)
	}
	return err
}

func (s *story) readBack(ctx context.Context) error {
	if err := errors.Join(s.bo.Stop(), s.bo.catchUp(ctx)); err != nil {
		return fmt.Errorf("stopping Bo: %w", err)
	}
	s.say("Bo stops and releases the shard. The stream, around the change of owner:")
	var previous driftproof.Event
	for e, err := range s.client.Read(ctx, shard, driftproof.ReadOptions{}) {
		if err != nil {
			return err
		}
		if e.Seq != previous.Seq+1 || e.Token < previous.Token || !bytes.Equal(e.Data, scanAt(int(e.Seq))) {
			return fmt.Errorf("the stream is wrong: %+v follows %+v", e, previous)
		}
		if previous.Seq != 0 && e.Token != previous.Token {
			for _, e := range []driftproof.Event{previous, e} {
				fmt.Fprintf(s.out, "          #%d  token %d  %s\n", e.Seq, e.Token, e.Data)
			}
		}
		previous = e
	}
	if previous.Seq < s.bo.last.Seq {
		return fmt.Errorf("the stream ends at %d, but %d was confirmed", previous.Seq, s.bo.last.Seq)
	}
	s.say("All %d scans are there: each once, in order, with no gap.", previous.Seq)
	return nil
}

func (s *story) end() error {
	for _, w := range []*worker{s.ada, s.bo} {
		if w != nil {
			w.Kill()
		}
	}
	if s.client != nil {
		_ = s.client.Close() // it holds nothing
	}
	return s.cluster.Close()
}
