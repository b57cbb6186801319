package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

type kafkaCmd struct {
	Group   string   `arg:"" help:"The consumer group."`
	Topic   string   `arg:"" help:"The topic, which must exist."`
	Brokers []string `required:"" placeholder:"HOST:PORT" help:"Some of Kafka's brokers."`

	MaxBatchBytes int32 `default:"1048588" help:"The topic's max.message.bytes. A share stops at an event that does not fit."`

	TLS          bool   `name:"kafka-tls" help:"Use TLS to the brokers, with the system's CAs."`
	CA           string `name:"kafka-ca" type:"existingfile" placeholder:"FILE" help:"Use TLS to the brokers, with these CAs."`
	User         string `name:"kafka-user" and:"sasl" help:"Log in to the brokers with SASL."`
	PasswordFile string `name:"kafka-password-file" and:"sasl" type:"existingfile" placeholder:"FILE" help:"The file that holds the user's password."`
	Mechanism    string `name:"kafka-sasl" enum:"scram-sha-512,scram-sha-256,plain" default:"scram-sha-512" help:"One of ${enum}."`
}

const (
	shardHeader, seqHeader, tokenHeader = "driftproof-shard", "driftproof-seq", "driftproof-token"
	historyHeader, timeHeader           = "driftproof-history", "driftproof-time"
	// recordOverhead is more than a record and its batch take besides the shard's name, the key and the value.
	recordOverhead = 1024
)

func (c kafkaCmd) Run(j *job) error {
	options, err := c.security()
	if err != nil {
		return err
	}
	options = append(options, c.producing()...)
	if err := c.checkTopic(j.ctx, options); err != nil {
		return fmt.Errorf("the topic %q: %w", c.Topic, err)
	} else if err := j.dial(); err != nil {
		return err
	}
	slog.Info("copying to Kafka", "group", c.Group, "topic", c.Topic)
	return j.consume(c.Group, func(share *driftproof.Share) error { return c.export(j, options, share) })
}

func (c kafkaCmd) producing() []kgo.Opt {
	return []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.DefaultProduceTopic(c.Topic), kgo.ProducerBatchMaxBytes(c.MaxBatchBytes),
		kgo.ManualFlushing(), kgo.MaxBufferedRecords(math.MaxInt), // see produce
		// One request at a time keeps the order. An idempotent producer sends several, and relies on the broker to remember it.
		kgo.DisableIdempotentWrite(), kgo.MaxProduceRequestsInflightPerBroker(1),
		kgo.RecordPartitioner(byShard{kgo.StickyKeyPartitioner(nil)}), kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil))}
}

func (c kafkaCmd) security() (options []kgo.Opt, _ error) {
	secure := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.CA != "" {
		secure.RootCAs = x509.NewCertPool()
		if pem, err := disk.ReadPEM(c.CA); err != nil {
			return nil, err
		} else if !secure.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", c.CA)
		}
	}
	if c.TLS || c.CA != "" {
		options = append(options, kgo.DialTLSConfig(secure))
	} else if c.User != "" && c.Mechanism == "plain" {
		return nil, errors.New("SASL's plain mechanism would show the password to the network: add --kafka-tls or --kafka-ca")
	}
	if c.User == "" {
		return options, nil
	}
	text, err := disk.ReadText(c.PasswordFile)
	password := strings.TrimRight(string(text), "\r\n")
	switch c.Mechanism {
	case "plain":
		return append(options, kgo.SASL(plain.Auth{User: c.User, Pass: password}.AsMechanism())), err
	case "scram-sha-256":
		return append(options, kgo.SASL(scram.Auth{User: c.User, Pass: password}.AsSha256Mechanism())), err
	}
	return append(options, kgo.SASL(scram.Auth{User: c.User, Pass: password}.AsSha512Mechanism())), err
}

func (c kafkaCmd) checkTopic(ctx context.Context, options []kgo.Opt) error {
	kafka, err := kgo.NewClient(options...)
	if err != nil {
		return err
	}
	defer kafka.Close()
	found, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &c.Topic}}}).RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	for _, topic := range found.Topics {
		err = errors.Join(err, kerr.ErrorForCode(topic.ErrorCode))
	}
	return err
}

// export lets a page's position be saved only once Kafka has confirmed all of its events.
func (c kafkaCmd) export(j *job, options []kgo.Opt, share *driftproof.Share) error {
	kafka := &producer{options: options, patience: j.Lease}
	defer kafka.close()
	ctx, cancel := j.finishing(share)
	defer cancel()
	for page, err := range share.Pages(driftproof.PageOptions{}) {
		if err != nil {
			return err
		}
		warnOfMissed(page)
		for _, e := range page.Events {
			// The library would refuse only this record, and send the stream's later ones.
			if len(e.Shard)+len(e.Subject)+len(e.Data)+recordOverhead > int(c.MaxBatchBytes) {
				return fmt.Errorf("event %d of %s has %d bytes, which is too many for Kafka: raise max.message.bytes and --max-batch-bytes, or run `driftproof group skip`",
					e.Seq, e.Shard, len(e.Data))
			}
		}
		if err := kafka.send(ctx, page.Events); err != nil {
			return fmt.Errorf("producing to Kafka: %w", err)
		}
		j.progress.exported.Add(int64(len(page.Events)))
	}
	return nil
}

// A producer is one share's.
type producer struct {
	options []kgo.Opt
	// patience is how long Kafka may confirm nothing. The share then fails, so that a copy that can reach Kafka gets it.
	patience time.Duration
	client   *kgo.Client // nil at first, and after a failure
}

func (p *producer) close() {
	if p.client != nil {
		p.client.Close()
		p.client = nil
	}
}

// send gives each record its event's time, unless the topic refuses that. It is only a label, and must not stop the share.
func (p *producer) send(ctx context.Context, events []driftproof.Event) error {
	err := p.produce(ctx, events, func(t time.Time) time.Time { return t })
	if !errors.Is(err, kerr.InvalidTimestamp) {
		return err
	}
	now := system.Wall()
	err = p.produce(ctx, events, func(time.Time) time.Time { return now })
	if errors.Is(err, kerr.InvalidTimestamp) {
		return fmt.Errorf("the topic refuses an event's time, and this machine's, %v: check the clocks, and the topic's message.timestamp settings: %w", now.UTC(), err)
	}
	return err
}

// produce lets no record pass one that fails. A failure takes along only the records that the client has for that partition by then.
// So the client must be the share's own, and it sends nothing until it has them all.
func (p *producer) produce(ctx context.Context, events []driftproof.Event, stamp func(time.Time) time.Time) (err error) {
	if p.client == nil {
		if p.client, err = kgo.NewClient(p.options...); err != nil {
			return err
		}
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var answered sync.WaitGroup
	var confirmed atomic.Bool
	go clock.Every(ctx, system, p.patience, func() {
		if !confirmed.Swap(false) {
			fail(fmt.Errorf("it has confirmed nothing for %v", p.patience))
		}
	})
	answered.Add(len(events))
	for _, e := range events {
		p.client.Produce(ctx, recordOf(e, stamp(e.Time)), func(_ *kgo.Record, err error) {
			if confirmed.Store(true); err != nil {
				fail(err)
			}
			answered.Done()
		})
	}
	if ctx.Err() == nil && p.client.Flush(ctx) == nil { // that fails only with the context
		answered.Wait()
	}
	if err = context.Cause(ctx); err != nil {
		p.close()
	}
	return err
}

func recordOf(e driftproof.Event, stamp time.Time) *kgo.Record {
	r := &kgo.Record{Value: e.Data, Timestamp: stamp,
		Headers: []kgo.RecordHeader{{Key: shardHeader, Value: []byte(e.Shard)}, {Key: seqHeader, Value: strconv.AppendUint(nil, uint64(e.Seq), 10)},
			{Key: tokenHeader, Value: strconv.AppendUint(nil, uint64(e.Token), 10)}, {Key: timeHeader, Value: strconv.AppendInt(nil, e.Time.UnixMilli(), 10)}}}
	if e.History != 0 { // a reader would take any value for a fact, and drop new events as repeats
		r.Headers = append(r.Headers, kgo.RecordHeader{Key: historyHeader, Value: strconv.AppendUint(nil, uint64(e.History), 10)})
	}
	if r.Value == nil {
		r.Value = []byte{} // to Kafka, no value at all deletes the key
	}
	if e.Subject != "" {
		r.Key = []byte(e.Subject)
	}
	return r
}

// byShard keeps each stream in one partition, and so in order. It hashes the shard's name as Kafka hashes a key.
type byShard struct{ byKey kgo.Partitioner }

func (p byShard) ForTopic(topic string) kgo.TopicPartitioner {
	return shardsOfTopic{p.byKey.ForTopic(topic)}
}

type shardsOfTopic struct{ byKey kgo.TopicPartitioner }

func (shardsOfTopic) RequiresConsistency(*kgo.Record) bool { return true }

func (p shardsOfTopic) Partition(r *kgo.Record, n int) int {
	return p.byKey.Partition(&kgo.Record{Key: r.Headers[0].Value}, n)
}
