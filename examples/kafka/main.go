// Command kafka stores scans from the Kafka topic "scans" in Driftproof, each once and in order. Run as many as
// you like: they share the partitions. docs/partitioned-sources.md explains it. A record's key is its parcel.
//
// It is tested against kfake, franz-go's Kafka in a process, and not against a real broker.
//
//	driftproof pool create scans --shards 2000000 --partitions 64
//	KAFKA_BROKERS=127.0.0.1:9092 go run .
package main

import (
	"context"
	"hash/fnv"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/driftproof/driftproof"
)

func main() {
	if err := run(driftproof.Config{}); err != nil {
		log.Fatal(err)
	}
}

func run(config driftproof.Config) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()

	return client.WorkBlocks(ctx, "scans", func(b *driftproof.Block) error {
		log.Printf("partition %d: token %d resumes from %q", b.Index(), b.Token(), b.Cursor())
		return readFrom(b.Draining(), b.Index(), b.Cursor(), func(position []byte, r *kgo.Record) error {
			hash := fnv.New32a()
			hash.Write(r.Key)
			return b.Send(context.Background(), position, driftproof.Item{Shard: b.First() + int(hash.Sum32())%b.Len(), Data: r.Value})
		})
	})
}

// readFrom gives each of a partition's records from a position on to take, until ctx ends. A position is the next
// offset to read. There is no consumer group: Driftproof deals the partitions and keeps the offsets.
func readFrom(ctx context.Context, partition int, position []byte, take func(position []byte, r *kgo.Record) error) error {
	from := kgo.NewOffset().AtStart()
	if position != nil {
		offset, err := strconv.ParseInt(string(position), 10, 64)
		if err != nil {
			return err
		}
		from = kgo.NewOffset().At(offset)
	}
	kafka, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Getenv("KAFKA_BROKERS"), ",")...),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"scans": {int32(partition): from}}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumeResetOffset(kgo.NoResetOffset())) // fail if Kafka has dropped scans that were not yet stored
	if err != nil {
		return err
	}
	defer kafka.Close()
	for ctx.Err() == nil {
		fetches := kafka.PollRecords(ctx, 1000)
		if err := fetches.Err(); err != nil {
			return err
		}
		for r := range fetches.RecordsAll() {
			if err := take(strconv.AppendInt(nil, r.Offset+1, 10), r); err != nil {
				return err
			}
		}
	}
	return nil
}
