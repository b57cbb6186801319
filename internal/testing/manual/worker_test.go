package manual

import (
	"context"
	"iter"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
)

func run(queue Queue) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	client, err := driftproof.Dial(ctx, driftproof.Config{})
	if err != nil {
		return err
	}
	defer client.Close()

	return client.Work(ctx, "scans", func(l *driftproof.Lease) error {
		source, err := driftproof.ResumeSource(l, queue.Describe(l.Shard()))
		if err != nil {
			return err
		}
		for scan := range queue.From(l.Draining(), l.Shard(), source.Next()) {
			if err := source.Send(context.Background(), scan.Number, scan.TimeAndContent, scan.Data); err != nil {
				return err
			}
		}
		_, err = l.Flush(context.Background())
		return err
	})
}

type Queue interface {
	Describe(shard string) driftproof.SourceInfo
	From(ctx context.Context, shard string, number uint64) iter.Seq[Scan]
}

type Scan struct {
	Number         uint64
	TimeAndContent []byte
	Data           []byte
}

// A queueOf has this many items for each shard.
type queueOf uint64

func (q queueOf) Describe(string) driftproof.SourceInfo { return driftproof.SourceInfo{End: uint64(q)} }

func (q queueOf) From(ctx context.Context, _ string, number uint64) iter.Seq[Scan] {
	return func(yield func(Scan) bool) {
		for n, data := range items(ctx, number, uint64(q)) {
			if !yield(Scan{n, data, data}) {
				return
			}
		}
	}
}

func TestTheReadmesWorkerGoesOnWhereTheGuidesHasStopped(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "scans", Shards: 1})
	done := make(chan error, 1)
	go func() { done <- run(queueOf(2)) }()
	expect(ctx, t, client, "scans/0", "scan 0", "scan 1")
	self, err := os.FindProcess(os.Getpid())
	must(t, err)
	must(t, self.Signal(syscall.SIGTERM))
	must(t, <-done)

	queue := queueOf(3)
	defer work(ctx, t, func(ctx context.Context) error {
		err := client.Work(ctx, "scans", func(l *driftproof.Lease) error {
			source, err := driftproof.ResumeSource(l, queue.Describe(l.Shard()))
			if err != nil {
				return err
			}
			for scan := range queue.From(l.Draining(), l.Shard(), source.Next()) {
				if err := source.Send(context.Background(), scan.Number, scan.TimeAndContent, scan.Data); err != nil {
					return err
				}
			}
			_, err = l.Flush(context.Background())
			return err
		})
		return err
	})()
	expect(ctx, t, client, "scans/0", "scan 0", "scan 1", "scan 2")
}

type record struct {
	Scan
	Hash int
}

// A topicOf has this many items in each partition.
type topicOf uint64

func (q topicOf) Describe(int) driftproof.SourceInfo { return driftproof.SourceInfo{End: uint64(q)} }

func (q topicOf) From(ctx context.Context, _ int, number uint64) iter.Seq[record] {
	return func(yield func(record) bool) {
		for n, data := range items(ctx, number, uint64(q)) {
			if !yield(record{Scan{n, data, data}, int(n)}) {
				return
			}
		}
	}
}

func TestAPartitionedSource(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "scans", Shards: 4, Partitions: 2})
	topic := topicOf(4)
	defer work(ctx, t, func(ctx context.Context) error {
		err := client.WorkBlocks(ctx, "scans", func(b *driftproof.Block) error {
			source, err := driftproof.ResumeSource(b, topic.Describe(b.Index()))
			if err != nil {
				return err
			}
			for scan := range topic.From(b.Draining(), b.Index(), source.Next()) {
				item := driftproof.Item{Shard: b.First() + scan.Hash%b.Len(), Data: scan.Data}
				if err := source.Send(context.Background(), scan.Number, scan.TimeAndContent, item); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})()
	expect(ctx, t, client, "scans/0", "scan 0", "scan 2")
	expect(ctx, t, client, "scans/3", "scan 1", "scan 3")
}

func TestASourceThatIsChecked(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "scans", Shards: 1, Partitions: 1, StartPaused: true})
	b, err := client.AcquireBlock(ctx, "scans", 0)
	must(t, err)
	topicID, oldest, next := "scans", uint64(5), uint64(6)
	record, item := Scan{Number: 5, TimeAndContent: []byte("noon")}, driftproof.Item{Data: []byte("scan 5")}
	identify := func(uint64) ([]byte, error) { return record.TimeAndContent, nil }

	source, err := driftproof.ResumeSource(b, driftproof.SourceInfo{History: topicID, First: oldest, End: next})
	must(t, err)
	err = source.Check(driftproof.SourceInfo{History: topicID, First: min(oldest, record.Number), End: next}, identify)
	must(t, err)
	err = source.Send(ctx, record.Number, record.TimeAndContent, item)
	must(t, err)
	expect(ctx, t, client, "scans/0", "scan 5")
}
