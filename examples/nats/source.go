package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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
)

var (
	errNotKept      = errors.New("the NATS stream deletes messages as it delivers them, so a worker that dies would lose some: give it the retention policy \"limits\"")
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
	messages, err := newPuller(conn, consumer.CachedInfo())
	if err != nil {
		return err
	}
	var last []byte // the identity of the latest message
	checkQuiet := func(ctx context.Context) error { return check(ctx, source, conn, stream, math.MaxUint64, last) }
	for delivery := uint64(1); b.Draining().Err() == nil; delivery++ {
		msg, err := next(b.Draining(), consumer, messages.receive, delivery, checkQuiet)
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
		// The consumer names its stream, which may have begun again since the cursor was checked. Later, the count of deliveries shows that.
		if delivery == 1 {
			if err := check(b.Draining(), source, conn, stream, meta.Sequence.Stream, last); err != nil {
				return err
			}
		}
		var items []driftproof.Item
		if msg.Header.Get(jetstream.MarkerReasonHeader) == "" || len(msg.Data) > 0 { // NATS may add a marker when a subject's last message goes
			items = append(items, itemOf(b, msg.Subject[strings.LastIndexByte(msg.Subject, '.')+1:], msg.Data))
		}
		last = identity(meta.Timestamp, msg.Data)
		if err := source.Send(context.Background(), meta.Sequence.Stream, last, items...); err != nil {
			return fmt.Errorf("storing message %d: %w", meta.Sequence.Stream, err)
		}
	}
	return nil
}

func identity(written time.Time, data []byte) []byte {
	return append(binary.AppendVarint(nil, written.UnixNano()), data...)
}

// check compares the cursor with the stream. The messages from the number received on are on their way, so the stream need not have them.
func check(ctx context.Context, source *driftproof.Source[driftproof.Item], conn *nats.Conn, stream jetstream.Stream, received uint64, last []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	info, err := stream.Info(ctx)
	if err != nil {
		return fmt.Errorf("asking NATS about the stream: %w", err)
	}
	now, err := describe(info)
	if err != nil {
		return err
	}
	now.First = min(now.First, received)
	return source.Check(now, func(number uint64) ([]byte, error) {
		msg, err := storedMessage(ctx, conn, info.Config.Name, number)
		if errors.Is(err, jetstream.ErrMsgNotFound) {
			// It was deleted, since the consumer would not have outlasted a loss. A reader that reconnects must return nil here.
			return last, nil
		} else if err != nil {
			return nil, fmt.Errorf("reading message %d again: %w", number, err)
		}
		return identity(msg.Time, msg.Data), nil
	})
}

// describe refuses the answer of a replica that knows no leader. It may be behind, which would look like lost messages.
func describe(info *jetstream.StreamInfo) (driftproof.SourceInfo, error) {
	if info.Config.Replicas > 1 && (info.Cluster == nil || info.Cluster.Leader == "") {
		return driftproof.SourceInfo{}, errNoLeader
	}
	if info.Config.Retention != jetstream.LimitsPolicy {
		return driftproof.SourceInfo{}, errNotKept
	}
	return driftproof.SourceInfo{
		History: fmt.Sprint(info.Created.UnixNano()), Origin: 1, First: info.State.FirstSeq, End: info.State.LastSeq + 1, Copies: true,
	}, nil
}

// next waits for the consumer's delivery with this number, for as long as NATS answers and has nothing to send. Meanwhile it calls check now and then.
// In a cluster a consumer outlives its server, but comes back with no memory of its deliveries or of our request for more.
func next(ctx context.Context, consumer jetstream.Consumer, receive func(context.Context) (*nats.Msg, error), delivery uint64, check func(context.Context) error) (*nats.Msg, error) {
	for owed := false; ; {
		waiting, cancel := context.WithTimeout(ctx, patience)
		msg, err := receive(waiting)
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
