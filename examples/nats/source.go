package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/nats-io/nats.go/jetstream"
)

// readAfter gives each of a partition's messages after a position to take, until ctx ends. A position is a
// message's number in its stream. NATS keeps no position for us, so there is nothing to acknowledge.
func readAfter(ctx context.Context, js jetstream.JetStream, partition int, position []byte, take func(position []byte, parcel string, scan []byte) error) error {
	var config jetstream.OrderedConsumerConfig
	if position != nil {
		last, err := strconv.ParseUint(string(position), 10, 64)
		if err != nil {
			return err
		}
		config.DeliverPolicy, config.OptStartSeq = jetstream.DeliverByStartSequencePolicy, last+1
	}
	stream := fmt.Sprint("SCANS_", partition)
	consumer, err := js.OrderedConsumer(ctx, stream, config)
	if err != nil {
		return fmt.Errorf("opening %s: %w", stream, err)
	}
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()
	for due := config.OptStartSeq; ctx.Err() == nil; due++ {
		msg, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return err
		}
		meta, err := msg.Metadata()
		if err != nil {
			return err
		}
		if due != 0 && meta.Sequence.Stream != due {
			return fmt.Errorf("%s gave message %d where %d was due: it has dropped scans that were not yet stored", stream, meta.Sequence.Stream, due)
		}
		due = meta.Sequence.Stream
		parcel := msg.Subject()[strings.LastIndexByte(msg.Subject(), '.')+1:]
		if err := take(strconv.AppendUint(nil, due, 10), parcel, msg.Data()); err != nil {
			return err
		}
	}
	return nil
}
