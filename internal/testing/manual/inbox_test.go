package manual

import (
	"context"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/driftproof/driftproof"
)

func publish(ctx context.Context, t *testing.T, client *driftproof.Client, scan []byte) {
	must(t, client.Admin().PutInbox(ctx, driftproof.Inbox{Name: "arrivals", Partitions: 1}))
	producer, err := client.NewProducer(ctx, "arrivals", driftproof.ProducerOptions{})
	must(t, err)
	err = producer.Publish(ctx, driftproof.Message{Subject: "parcel-17", Data: scan})
	must(t, err)
}

func TestAnInboxIsReadIntoShards(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "parcels", Shards: 4, Partitions: 1})
	publish(ctx, t, client, []byte("loaded"))
	defer work(ctx, t, func(ctx context.Context) error {
		err := client.WorkBlocks(ctx, "parcels", func(b *driftproof.Block) error {
			return b.ReadInbox("arrivals", func(e driftproof.Event) ([]driftproof.Item, error) {
				shard := b.First() + int(crc32.ChecksumIEEE([]byte(e.Subject)))%b.Len()
				return []driftproof.Item{{Shard: shard, Subject: e.Subject, Data: e.Data}}, nil
			})
		})
		return err
	})()
	expect(ctx, t, client, fmt.Sprint("parcels/", crc32.ChecksumIEEE([]byte("parcel-17"))%4), "loaded")
}

// A tracker stores all that it has seen with each event.
type tracker struct {
	shard int
	seen  string
}

func newTracker(b *driftproof.Block) *tracker { return &tracker{shard: b.First()} }

func (s *tracker) MarshalBinary() ([]byte, error) { return []byte(s.seen), nil }

func (s *tracker) UnmarshalBinary(seen []byte) error {
	s.seen = string(seen)
	return nil
}

func (s *tracker) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	s.seen += string(e.Data)
	return []driftproof.Item{{Shard: s.shard, Data: []byte(s.seen)}}, nil
}

func TestAWorkersStateOutlastsIt(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "parcels", Shards: 1, Partitions: 1})
	want := []string{"a", "ab"}
	for i, scan := range []string{"a", "b"} {
		publish(ctx, t, client, []byte(scan))
		stop := work(ctx, t, func(ctx context.Context) error {
			err := client.WorkBlocks(ctx, "parcels", func(b *driftproof.Block) error {
				return b.ReadInboxWithState("arrivals", "parcel-state", newTracker(b))
			})
			return err
		})
		expect(ctx, t, client, "parcels/0", want[:i+1]...)
		stop()
	}
}
