package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// quietConsumer answers questions about itself, and delivers nothing.
type quietConsumer struct {
	jetstream.Consumer
	info jetstream.ConsumerInfo
}

func (c quietConsumer) Info(context.Context) (*jetstream.ConsumerInfo, error) { return &c.info, nil }

type noMessages struct{ ctx context.Context }

func (m noMessages) receive(context.Context) (*nats.Msg, error) {
	if time.Sleep(patience); m.ctx.Err() != nil {
		return nil, context.Canceled
	}
	return nil, context.DeadlineExceeded
}

func TestAConsumerThatCameBackEmptyFailsTheHandler(t *testing.T) {
	for name, c := range map[string]struct {
		delivered, pending, due uint64
		want                    error
	}{
		"it is only idle":              {delivered: 3, due: 4, want: context.Canceled},
		"it forgot its deliveries":     {due: 4, want: errBegunAgain},
		"it forgot only that we asked": {pending: 1, due: 1, want: errLostOnItsWay},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
			defer cancel()
			consumer := quietConsumer{info: jetstream.ConsumerInfo{Delivered: jetstream.SequenceInfo{Consumer: c.delivered}, NumPending: c.pending}}
			if _, err := next(ctx, consumer, noMessages{ctx}.receive, c.due, func(context.Context) error { return nil }); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

func TestAReplicaWithNoLeaderIsNotBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		replicas int
		cluster  *jetstream.ClusterInfo
		want     error
	}{
		"one server":      {replicas: 1},
		"a leader":        {replicas: 3, cluster: &jetstream.ClusterInfo{Leader: "n1"}},
		"no known leader": {replicas: 3, cluster: &jetstream.ClusterInfo{}, want: errNoLeader},
	} {
		if _, err := describe(&jetstream.StreamInfo{Config: jetstream.StreamConfig{Replicas: c.replicas}, Cluster: c.cluster}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAStreamThatDeletesWhatItDeliversIsRefused(t *testing.T) {
	if _, err := describe(&jetstream.StreamInfo{Config: jetstream.StreamConfig{Retention: jetstream.InterestPolicy}}); !errors.Is(err, errNotKept) {
		t.Errorf("got %v", err)
	}
}
