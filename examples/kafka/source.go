package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/driftproof/driftproof"
)

const (
	topic = "scans"
	// patience is how long Kafka may be silent. The handler then fails, so that a worker that can reach Kafka gets the block.
	patience = 5 * time.Second
	// The handler also fails after so many such silences in a row, if Kafka says that it has records.
	mostEmptyPolls = 3
	// From this version on, which came with Kafka 3.1, a fetch names its topic by id. An earlier one would go on from
	// the same offset in a topic that was created again, and so skip that topic's first records.
	fetchByID = 13
	// These stand for times when Kafka is asked for an offset.
	earliest, latest = -2, -1
	// These are its levels of isolation.
	uncommitted, committed = 0, 1
)

var (
	errRewritten = errors.New("the partition has lost records since they were fetched, and the next grant reads it again")
	errNoRecords = errors.New("the partition has more records, but no fetch brings them")
	errUnchecked = errors.New("the partition has had a new leader or a new connection since the cursor was checked")
)

// partition is one grant's reading of a partition. There is no consumer group: Driftproof deals the partitions and keeps the offsets.
type partition struct {
	client *driftproof.Client
	block  *driftproof.Block
	source *driftproof.Source[driftproof.Item]
	// The cursor was checked against this topic, in this leader epoch or a later one.
	topicID string
	epoch   int32
	last    []byte // the identity of the latest record
	// uncommitted has the records that passAborted has fetched and not yet used.
	uncommitted []*kgo.Record
	emptyPolls  atomic.Int32 // since any of a batch last arrived, or none was due
}

// OnFetchBatchRead implements kgo.HookFetchBatchRead. An aborted batch is progress too, though no poll returns it.
func (p *partition) OnFetchBatchRead(kgo.BrokerMetadata, string, int32, kgo.FetchBatchMetrics) {
	p.emptyPolls.Store(0)
}

// breaks notes that one of a client's connections has ended. The client then reconnects by itself, and goes on from the same offset.
type breaks struct{ seen atomic.Bool }

// OnBrokerDisconnect implements kgo.HookBrokerDisconnect.
func (b *breaks) OnBrokerDisconnect(kgo.BrokerMetadata, net.Conn) { b.seen.Store(true) }

// copyPartition stores a partition's committed records from the block's cursor on, until the block is draining.
// A new leader, or a broker that has restarted, may have given stored offsets to other records, which the client does not always
// notice. So the cursor is then checked again.
func copyPartition(client *driftproof.Client, b *driftproof.Block) error {
	for p := (&partition{client: client, block: b}); ; {
		if err := p.resume(); !errors.Is(err, errUnchecked) {
			return err
		}
	}
}

func (p *partition) resume() error {
	var broken breaks
	kafka, err := p.connect(kgo.ReadCommitted(), &broken)
	if err != nil {
		return err
	}
	defer kafka.Close()
	if err := p.checkVersion(kafka); err != nil {
		return err
	}
	info, epoch, err := p.describe(kafka)
	if err != nil {
		return err
	}
	if p.source, err = driftproof.ResumeSource(p.block, info); err != nil {
		return err
	}
	p.topicID, p.epoch = info.History, max(p.epoch, epoch)
	p.consume(kafka, p.source.Next())
	for checks := time.Tick(patience); ; {
		select {
		case <-checks:
			if err := p.checkAllAreRead(kafka); err != nil {
				return err
			}
		default:
		}
		records, err := p.poll(kafka)
		if err != nil {
			return err
		} else if broken.seen.Load() {
			return errUnchecked
		}
		p.uncommitted = nil // they must be no older than these
		for _, r := range records {
			if r.LeaderEpoch > p.epoch {
				p.epoch = r.LeaderEpoch
				return errUnchecked
			}
			if err := p.passAborted(r); err != nil {
				return err
			}
			if r.Attrs.IsControl() { // the end of a transaction has an offset too
				err = p.send(r)
			} else {
				err = p.send(r, itemOf(p.block, r.Key, r.Value))
			}
			if err != nil {
				return err
			}
		}
	}
}

// passAborted moves the cursor up to a record, over the records of aborted transactions, which ReadCommitted hides.
// It reads them, because a gap that compaction left looks the same, and that one must stop the handler.
func (p *partition) passAborted(next *kgo.Record) error {
	for p.source.Next() < uint64(next.Offset) {
		if len(p.uncommitted) == 0 {
			if err := p.fetchUncommitted(); err != nil {
				return err
			}
		}
		r := p.uncommitted[0]
		switch p.uncommitted = p.uncommitted[1:]; {
		case uint64(r.Offset) < p.source.Next():
			continue
		case r.Offset >= next.Offset:
			return nil
		case !r.Attrs.IsTransactional() || r.LeaderEpoch > next.LeaderEpoch:
			return errRewritten
		}
		if err := p.send(r); err != nil {
			return err
		}
	}
	return nil
}

func (p *partition) fetchUncommitted() error {
	kafka, err := p.connect(kgo.ReadUncommitted())
	if err != nil {
		return err
	}
	defer kafka.Close()
	for p.consume(kafka, p.source.Next()); len(p.uncommitted) == 0 && err == nil; {
		p.uncommitted, err = p.poll(kafka)
	}
	return err
}

func identity(r *kgo.Record) []byte {
	return fmt.Appendf(nil, "%d %d %s %s", r.LeaderEpoch, r.Timestamp.UnixMilli(), r.Key, r.Value)
}

// identify reads the last stored record again.
func (p *partition) identify(offset uint64) ([]byte, error) {
	kafka, err := new(partition).connect(kgo.ReadUncommitted()) // this fetch is no progress of the reader's
	if err != nil {
		return nil, err
	}
	defer kafka.Close()
	kafka.UpdateFetchMaxBytes(1, 1) // one batch
	p.consume(kafka, offset)
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	fetches := kafka.PollRecords(ctx, 1)
	if records := fetches.Records(); len(records) > 0 && uint64(records[0].Offset) == offset {
		return identity(records[0]), nil
	} else if err := fetches.Err(); err != nil && !errors.Is(err, kerr.OffsetOutOfRange) && !errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("reading the record at offset %d again: %w", offset, err)
	}
	// It was compacted, or is slow to come. After a loss, resume would begin again. A reader that does not must return nil here.
	return p.last, nil
}

func (p *partition) send(r *kgo.Record, items ...driftproof.Item) error {
	p.last = identity(r)
	if err := p.source.Send(context.Background(), uint64(r.Offset), p.last, items...); err != nil {
		return fmt.Errorf("storing the record at offset %d: %w", r.Offset, err)
	}
	return nil
}

func (p *partition) connect(level kgo.IsolationLevel, hooks ...kgo.Hook) (*kgo.Client, error) {
	var oldest kversion.Versions
	oldest.SetMaxKeyVersion(kmsg.Fetch.Int16(), fetchByID)
	return kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Getenv("KAFKA_BROKERS"), ",")...),
		kgo.FetchIsolationLevel(level), kgo.KeepControlRecords(), kgo.MinVersions(&oldest), kgo.WithHooks(append(hooks, p)...),
		kgo.Dialer(p.dial), kgo.RequestTimeoutOverhead(15*time.Minute), // a fetch is judged by its progress instead
		kgo.ConnIdleTimeout(15*time.Minute),         // the most that it allows, since closing one has the cursor checked again
		kgo.ConsumeResetOffset(kgo.NoResetOffset())) // fail if Kafka no longer has the offset
}

func (p *partition) consume(kafka *kgo.Client, from uint64) {
	kafka.AddConsumePartitions(map[string]map[int32]kgo.Offset{topic: {int32(p.block.Index()): kgo.NewOffset().At(int64(from))}})
}

// poll returns the next records. If none come for a while, it checks that Kafka answers, and still has the same partition.
func (p *partition) poll(kafka *kgo.Client) ([]*kgo.Record, error) {
	if err := p.block.Draining().Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	fetches := kafka.PollFetches(ctx)
	// A client keeps to the topic that it finds at its first fetch, which may be newer than the one that was checked.
	for _, fetch := range fetches {
		for _, t := range fetch.Topics {
			if id := string(t.TopicID[:]); t.TopicID != [16]byte{} && id != p.topicID {
				return nil, p.source.Check(driftproof.SourceInfo{History: id}, p.identify)
			}
		}
	}
	if err := fetches.Err(); !errors.Is(err, context.DeadlineExceeded) {
		return fetches.Records(), err
	}
	return fetches.Records(), p.checkQuiet(kafka)
}

// checkQuiet also fails if small answers arrive and fetches do not, as with a wrong MTU.
func (p *partition) checkQuiet(kafka *kgo.Client) error {
	info, _, err := p.describe(kafka)
	if err != nil {
		return err
	} else if err := p.source.Check(info, p.identify); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	switch stable, err := listOffset(ctx, kafka, p.block.Index(), latest, committed); { // an open transaction rightly holds a reader up
	case err != nil:
		return err
	case stable <= p.source.Next():
		p.emptyPolls.Store(0)
	case p.emptyPolls.Add(1) >= mostEmptyPolls:
		return errNoRecords
	}
	return nil
}

// checkAllAreRead fails if a partition has records and no block. One block is enough to report that.
func (p *partition) checkAllAreRead(kafka *kgo.Client) error {
	if p.block.Index() != 0 {
		return nil
	}
	pool, err := p.client.Admin().Pool(p.block.Draining(), "scans")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	found, err := findTopic(ctx, kafka)
	for extra := pool.Partitions; extra < len(found.Partitions) && err == nil; extra++ {
		var end uint64
		if end, err = listOffset(ctx, kafka, extra, latest, uncommitted); end > 0 {
			return fmt.Errorf("no worker reads the topic's partition %d, since the pool has only %d: grow the pool", extra, pool.Partitions)
		}
	}
	return err
}

func findTopic(ctx context.Context, kafka *kgo.Client) (kmsg.MetadataResponseTopic, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: kmsg.StringPtr(topic)}}
	metadata, err := request.RequestWith(ctx, kafka)
	if err == nil {
		err = kerr.ErrorForCode(metadata.Topics[0].ErrorCode)
	}
	if err != nil {
		return kmsg.MetadataResponseTopic{}, fmt.Errorf("asking Kafka about the topic: %w", err)
	}
	return metadata.Topics[0], nil
}

// checkVersion says clearly why a broker is too old. The client also refuses to fetch from any such broker.
func (p *partition) checkVersion(kafka *kgo.Client) error {
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	response, err := kmsg.NewPtrApiVersionsRequest().RequestWith(ctx, kafka)
	if err != nil {
		return fmt.Errorf("asking Kafka for its version: %w", err)
	}
	if fetch, _ := kversion.FromApiVersionsResponse(response).LookupMaxKeyVersion(kmsg.Fetch.Int16()); fetch < fetchByID {
		return errors.New("this worker needs Kafka 3.1 or later, since an earlier broker does not tell it when the topic is created again")
	}
	return nil
}

// describe asks for the topic's id and the partition's range of offsets and leader epoch.
func (p *partition) describe(kafka *kgo.Client) (info driftproof.SourceInfo, epoch int32, err error) {
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	found, err := findTopic(ctx, kafka)
	if err != nil {
		return info, 0, err
	}
	for _, each := range found.Partitions {
		if int(each.Partition) == p.block.Index() {
			epoch = each.LeaderEpoch
		}
	}
	info.History = string(found.TopicID[:])
	if info.First, err = listOffset(ctx, kafka, p.block.Index(), earliest, uncommitted); err == nil {
		info.End, err = listOffset(ctx, kafka, p.block.Index(), latest, uncommitted)
	}
	return info, epoch, err
}

func listOffset(ctx context.Context, kafka *kgo.Client, partition int, which int64, isolation int8) (uint64, error) {
	request := kmsg.NewPtrListOffsetsRequest()
	request.IsolationLevel = isolation
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{
		{Partition: int32(partition), Timestamp: which, CurrentLeaderEpoch: -1},
	}}}
	response, err := request.RequestWith(ctx, kafka)
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err != nil {
		return 0, fmt.Errorf("asking Kafka for the partition's offsets: %w", err)
	}
	return uint64(response.Topics[0].Partitions[0].Offset), nil
}
