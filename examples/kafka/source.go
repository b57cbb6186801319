package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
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
	// From this version on, which came with Kafka 3.1, a fetch names its topic by id. An earlier one would go on from
	// the same offset in a topic that was created again, and so skip that topic's first records.
	fetchByID = 13
	// These stand for times when Kafka is asked for an offset.
	earliest, latest = -2, -1
)

var errRewritten = errors.New("the partition has lost records since they were fetched, and the next grant reads it again")

// partition is one grant's reading of a partition. There is no consumer group: Driftproof deals the partitions and keeps the offsets.
type partition struct {
	block   *driftproof.Block
	source  *driftproof.Source[driftproof.Item]
	topicID string // of the topic that the cursor was checked against
}

// copyPartition stores a partition's committed records from the block's cursor on, until the block is draining.
func copyPartition(b *driftproof.Block) error {
	kafka, err := connect(kgo.ReadCommitted())
	if err != nil {
		return err
	}
	defer kafka.Close()
	p := &partition{block: b}
	if err := p.checkVersion(kafka); err != nil {
		return err
	}
	info, err := p.describe(kafka)
	if err != nil {
		return err
	}
	if p.source, err = driftproof.ResumeSource(b, info); err != nil {
		return err
	}
	p.topicID = info.History
	p.consume(kafka)
	for {
		records, err := p.poll(kafka)
		if err != nil {
			return err
		}
		for _, r := range records {
			if err := p.passAborted(r); err != nil {
				return err
			}
			if r.Attrs.IsControl() { // the end of a transaction has an offset too
				err = p.send(r)
			} else {
				err = p.send(r, itemOf(b, r.Key, r.Value))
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
	if p.source.Next() >= uint64(next.Offset) {
		return nil
	}
	kafka, err := connect(kgo.ReadUncommitted())
	if err != nil {
		return err
	}
	defer kafka.Close()
	p.consume(kafka)
	for {
		records, err := p.poll(kafka)
		if err != nil {
			return err
		}
		for _, r := range records {
			if r.Offset >= next.Offset {
				return nil
			} else if !r.Attrs.IsTransactional() || r.LeaderEpoch > next.LeaderEpoch {
				return errRewritten
			}
			if err := p.send(r); err != nil {
				return err
			}
		}
	}
}

func (p *partition) send(r *kgo.Record, items ...driftproof.Item) error {
	identity := fmt.Appendf(nil, "%d %d %s %s", r.LeaderEpoch, r.Timestamp.UnixMilli(), r.Key, r.Value)
	return p.source.Send(context.Background(), uint64(r.Offset), identity, items...)
}

func connect(level kgo.IsolationLevel) (*kgo.Client, error) {
	var oldest kversion.Versions
	oldest.SetMaxKeyVersion(kmsg.Fetch.Int16(), fetchByID)
	return kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Getenv("KAFKA_BROKERS"), ",")...),
		kgo.FetchIsolationLevel(level), kgo.KeepControlRecords(), kgo.MinVersions(&oldest),
		kgo.ConsumeResetOffset(kgo.NoResetOffset())) // fail if Kafka no longer has the offset
}

func (p *partition) consume(kafka *kgo.Client) {
	kafka.AddConsumePartitions(map[string]map[int32]kgo.Offset{topic: {int32(p.block.Index()): kgo.NewOffset().At(int64(p.source.Next()))}})
}

// poll returns the next records. If none come for a while, it checks that Kafka answers, and still has the same partition.
func (p *partition) poll(kafka *kgo.Client) ([]*kgo.Record, error) {
	if err := p.block.Draining().Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	fetches := kafka.PollRecords(ctx, 1000)
	// A client keeps to the topic that it finds at its first fetch, which may be newer than the one that was checked.
	for _, fetch := range fetches {
		for _, t := range fetch.Topics {
			if id := string(t.TopicID[:]); t.TopicID != [16]byte{} && id != p.topicID {
				return nil, p.source.Check(driftproof.SourceInfo{History: id})
			}
		}
	}
	if err := fetches.Err(); !errors.Is(err, context.DeadlineExceeded) {
		return fetches.Records(), err
	}
	info, err := p.describe(kafka)
	if err != nil {
		return nil, err
	}
	return fetches.Records(), p.source.Check(info)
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

// describe asks for the topic's id and the partition's range of offsets.
func (p *partition) describe(kafka *kgo.Client) (info driftproof.SourceInfo, err error) {
	ctx, cancel := context.WithTimeout(p.block.Draining(), patience)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: kmsg.StringPtr(topic)}}
	metadata, err := request.RequestWith(ctx, kafka)
	if err == nil {
		err = kerr.ErrorForCode(metadata.Topics[0].ErrorCode)
	}
	if err != nil {
		return info, fmt.Errorf("asking Kafka about the topic: %w", err)
	}
	info.History = string(metadata.Topics[0].TopicID[:])
	if info.First, err = p.listOffset(ctx, kafka, earliest); err == nil {
		info.End, err = p.listOffset(ctx, kafka, latest)
	}
	return info, err
}

func (p *partition) listOffset(ctx context.Context, kafka *kgo.Client, which int64) (uint64, error) {
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{
		{Partition: int32(p.block.Index()), Timestamp: which, CurrentLeaderEpoch: -1},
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
