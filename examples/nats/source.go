package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/driftproof/driftproof"
)

const (
	// patience is how long NATS may be silent. The handler then fails, so that a worker that can reach NATS gets the block.
	patience = 5 * time.Second
	// forgetAfter is when NATS deletes the consumer of a worker that has died.
	forgetAfter = 3 * patience
	// A pull asks for at most so many messages.
	pullMessages = 500
)

var (
	errLostOnItsWay = errors.New("a message from NATS was lost on its way, and the next grant reads it again")
	errNoLeader     = errors.New("the NATS stream has no leader, and the next grant asks again")
	errBegunAgain   = errors.New("the NATS consumer has begun again, as when its server restarts, and the next grant makes another")
)

// copyPartition stores a partition's messages from the block's cursor on, until the block is draining.
// NATS keeps no position for us, so there is nothing to acknowledge.
func copyPartition(b *driftproof.Block) error {
	// NATS drops a connection that has too much waiting for it, so each partition has its own.
	conn, err := nats.Connect(os.Getenv("NATS_URL"), nats.NoReconnect())
	if err != nil {
		return err
	}
	defer conn.Close()
	js, err := jetstream.New(conn)
	if err != nil {
		return err
	}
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
		AckPolicy: jetstream.AckNonePolicy, MemoryStorage: true, Replicas: 1,
		InactiveThreshold: min(forgetAfter, cmp.Or(stream.CachedInfo().Config.ConsumerLimits.InactiveThreshold, forgetAfter)),
	})
	if err != nil {
		return fmt.Errorf("opening the stream: %w", err)
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = stream.DeleteConsumer(ctx, consumer.CachedInfo().Name) // or else it goes after forgetAfter
	}()
	check := func(ctx context.Context) error {
		info, err := stream.Info(ctx)
		if err != nil {
			return fmt.Errorf("asking NATS about the stream: %w", err)
		}
		now, err := describe(info)
		if err != nil {
			return err
		}
		return source.Check(now)
	}
	// The consumer names its stream, which may have been created again since the cursor was checked.
	if err := check(opening); err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessagesWithBytesLimit(pullMessages, 2*int(conn.MaxPayload())))
	if err != nil {
		return err
	}
	defer messages.Stop()

	for delivery := uint64(1); b.Draining().Err() == nil; delivery++ {
		msg, err := next(b.Draining(), consumer, messages, delivery, check)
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

// next waits for the consumer's delivery with this number, for as long as NATS answers and has nothing to send. Meanwhile it calls check now and then.
// In a cluster a consumer outlives its server, but comes back with no memory of its deliveries or of our request for more.
func next(ctx context.Context, consumer jetstream.Consumer, messages jetstream.MessagesContext, delivery uint64, check func(context.Context) error) (jetstream.Msg, error) {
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
		switch {
		case err != nil:
			err = fmt.Errorf("asking NATS about the consumer: %w", err)
		case info.Delivered.Consumer < delivery-1:
			err = errBegunAgain
		case info.Delivered.Consumer >= delivery || info.NumPending > 0:
			owed = true
		default:
			err = check(asking)
		}
		if cancel(); err != nil {
			return nil, err
		}
	}
}
