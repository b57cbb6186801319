package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/driftproof/driftproof"
)

// patience is how long NATS may be silent. The handler then fails, so that a worker that can reach NATS gets the block.
const patience = 5 * time.Second

var (
	errLostOnItsWay = errors.New("a message from NATS was lost on its way, and the next grant reads it again")
	errNoLeader     = errors.New("the NATS stream has no leader, and the next grant asks again")
	errBegunAgain   = errors.New("the NATS consumer has begun again, as when its server restarts, and the next grant makes another")
)

// copyPartition stores a partition's messages from the block's cursor on, until the block is draining.
// NATS keeps no position for us, so there is nothing to acknowledge.
func copyPartition(b *driftproof.Block, js jetstream.JetStream) error {
	opening, cancel := context.WithTimeout(b.Draining(), patience)
	defer cancel()
	stream, err := js.Stream(opening, fmt.Sprint("SCANS_", b.Index()))
	if err != nil {
		return fmt.Errorf("opening the stream: %w", err)
	}
	before, err := describe(stream.CachedInfo())
	if err != nil {
		return err
	}
	source, err := driftproof.ResumeSource(b, before)
	if err != nil {
		return err
	}
	// This consumer is in memory, so it fails with its server or its stream, and the next grant checks the cursor again.
	// An ordered consumer would carry on by number, and skip the messages that have reused a number.
	consumer, err := stream.CreateConsumer(opening, jetstream.ConsumerConfig{
		DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: source.Next(),
		AckPolicy: jetstream.AckNonePolicy, MemoryStorage: true, Replicas: 1, InactiveThreshold: time.Minute,
	})
	if err != nil {
		return fmt.Errorf("opening the stream: %w", err)
	}
	// The consumer names its stream, which may have been created again since the cursor was checked.
	info, err := stream.Info(opening)
	if err != nil {
		return fmt.Errorf("opening the stream: %w", err)
	}
	after, err := describe(info)
	if err != nil {
		return err
	}
	if err := source.Check(after); err != nil {
		return err
	}
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()

	for delivery := uint64(1); b.Draining().Err() == nil; delivery++ {
		msg, err := next(b.Draining(), consumer, messages, delivery)
		if err != nil {
			return err
		}
		meta, err := msg.Metadata()
		if err != nil {
			return err
		}
		if meta.Sequence.Consumer != delivery {
			return errLostOnItsWay
		}
		identity := append(binary.AppendVarint(nil, meta.Timestamp.UnixNano()), msg.Data()...)
		parcel := msg.Subject()[strings.LastIndexByte(msg.Subject(), '.')+1:]
		if err := source.Send(context.Background(), meta.Sequence.Stream, identity, itemOf(b, parcel, msg.Data())); err != nil {
			return err
		}
	}
	return nil
}

// describe refuses the answer of a replica that knows no leader. It may be behind, which would look like lost messages.
func describe(info *jetstream.StreamInfo) (driftproof.SourceInfo, error) {
	if info.Config.Replicas > 1 && (info.Cluster == nil || info.Cluster.Leader == "") {
		return driftproof.SourceInfo{}, errNoLeader
	}
	return driftproof.SourceInfo{
		History: fmt.Sprint(info.Created.UnixNano()), Origin: 1, First: info.State.FirstSeq, End: info.State.LastSeq + 1, Copies: true,
	}, nil
}

// next waits for the consumer's delivery with this number, for as long as NATS answers and has nothing to send.
// In a cluster a consumer outlives its server, but comes back with no memory of its deliveries or of our request for more.
func next(ctx context.Context, consumer jetstream.Consumer, messages jetstream.MessagesContext, delivery uint64) (jetstream.Msg, error) {
	for owed := false; ; {
		waiting, cancel := context.WithTimeout(ctx, patience)
		msg, err := messages.Next(jetstream.NextContext(waiting))
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return msg, err
		}
		if owed {
			return nil, errLostOnItsWay
		}
		asking, cancel := context.WithTimeout(ctx, patience)
		info, err := consumer.Info(asking)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("asking NATS about the consumer: %w", err)
		}
		if info.Delivered.Consumer < delivery-1 {
			return nil, errBegunAgain
		}
		owed = info.Delivered.Consumer >= delivery || info.NumPending > 0
	}
}
