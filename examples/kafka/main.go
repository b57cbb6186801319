// Command kafka stores scans from the Kafka topic "scans" in Driftproof, each once and in order. Run as many as
// you like: they share the partitions. docs/guide/partitioned-sources.md explains it. A record's key is its parcel.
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
	"path/filepath"
	"syscall"

	"github.com/driftproof/driftproof"
)

func main() {
	cache, _ := os.UserCacheDir() // with none, the folder is in the working directory
	if err := run(driftproof.Config{IdentityDir: filepath.Join(cache, "driftproof")}); err != nil {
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
		return copyPartition(client, b)
	})
}

// itemOf puts all of a parcel's scans in one shard.
func itemOf(b *driftproof.Block, parcel []byte, scan []byte) driftproof.Item {
	hash := fnv.New32a()
	hash.Write(parcel)
	return driftproof.Item{Shard: b.First() + int(hash.Sum32())%b.Len(), Data: scan}
}
