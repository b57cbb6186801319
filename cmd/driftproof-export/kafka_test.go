//go:build integration

package main

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/pem"
	"hash/crc32"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/driftproof/driftproof"
)

func header(r *kgo.Record, key string) string {
	for _, h := range r.Headers {
		if h.Key == key {
			return string(h.Value)
		}
	}
	return ""
}

// topic has one partition. Its broker refuses each batch for which judge returns an error.
type topic struct {
	t        *testing.T
	brokers  []string
	consumer *kgo.Client
	records  []*kgo.Record
}

func newTopic(t *testing.T, judge func(raw []byte, batch kmsg.RecordBatch) *kerr.Error) *topic {
	kafka, err := kfake.NewCluster(kfake.SeedTopics(1, "scans"))
	check(t, err)
	t.Cleanup(kafka.Close)
	kafka.ControlKey(int16(kmsg.Produce), func(request kmsg.Request) (kmsg.Response, error, bool) {
		kafka.KeepControl()
		produce := request.(*kmsg.ProduceRequest)
		var batch kmsg.RecordBatch
		if len(produce.Topics) == 0 || batch.ReadFrom(produce.Topics[0].Partitions[0].Records) != nil {
			return nil, nil, false
		}
		asked := produce.Topics[0]
		refusal := judge(asked.Partitions[0].Records, batch)
		if refusal == nil {
			return nil, nil, false
		}
		response := produce.ResponseKind().(*kmsg.ProduceResponse)
		response.Topics = []kmsg.ProduceResponseTopic{{Topic: asked.Topic, TopicID: asked.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: refusal.Code}}}}
		return response, nil, true
	})
	consumer, err := kgo.NewClient(kgo.SeedBrokers(kafka.ListenAddrs()...), kgo.ConsumeTopics("scans"), kgo.FetchMaxWait(50*time.Millisecond))
	check(t, err)
	t.Cleanup(consumer.Close)
	return &topic{t: t, brokers: kafka.ListenAddrs(), consumer: consumer}
}

// send hands pages to a share's producer, and waits until the topic has their last event.
func (k *topic) send(pages ...[]driftproof.Event) {
	p := &producer{options: kafkaCmd{Topic: "scans", Brokers: k.brokers, MaxBatchBytes: 1 << 20}.producing(), patience: time.Minute}
	defer p.close()
	var last string
	for _, events := range pages {
		check(k.t, p.send(k.t.Context(), events))
		last = strconv.Itoa(int(events[len(events)-1].Seq))
	}
	await(k.t, "the topic has the last event", func() bool {
		k.records = append(k.records, k.consumer.PollFetches(nil).Records()...) //nolint:staticcheck // with no context it does not wait
		return len(k.records) > 0 && header(k.records[len(k.records)-1], seqHeader) == last
	})
}

func TestNoBatchPassesARefusedOneThoughKafkaHasForgottenTheProducer(t *testing.T) {
	const crcAt, summedFrom, producerAt = 17, 21, 43
	var requests atomic.Int32
	k := newTopic(t, func(raw []byte, batch kmsg.RecordBatch) *kerr.Error {
		n := requests.Add(1)
		if n == 2 {
			time.Sleep(50 * time.Millisecond) // for the next request to leave, if the client allows that
			return kerr.NotEnoughReplicas
		} else if n > 2 && batch.ProducerID >= 0 { // one whose state has expired is one that the partition has never seen
			binary.BigEndian.PutUint64(raw[producerAt:], uint64(batch.ProducerID)^1<<40)
			binary.BigEndian.PutUint32(raw[crcAt:], crc32.Checksum(raw[summedFrom:], crc32.MakeTable(crc32.Castagnoli)))
		}
		return nil
	})
	events := make([]driftproof.Event, 6)
	for i := range events {
		events[i] = driftproof.Event{Shard: "s", Seq: driftproof.Seq(i + 1), Time: time.Now(), Data: make([]byte, 600<<10)}
		_, _ = rand.Read(events[i].Data)
	}
	k.send(events[:1], events[1:])
	reached := 0
	for _, r := range k.records {
		seq, _ := strconv.Atoi(header(r, seqHeader))
		if seq > reached+1 {
			t.Fatalf("event %d follows event %d", seq, reached)
		}
		reached = max(reached, seq)
	}
}

func TestARecordHasItsEventsTimeUnlessTheTopicRefusesThat(t *testing.T) {
	k := newTopic(t, func(_ []byte, batch kmsg.RecordBatch) *kerr.Error {
		if time.Until(time.UnixMilli(batch.MaxTimestamp)) > time.Hour { // the default since Kafka 4
			return kerr.InvalidTimestamp
		}
		return nil
	})
	began := time.Now().Truncate(time.Millisecond)
	var pages [][]driftproof.Event
	for i, off := range []time.Duration{-time.Minute, 24 * time.Hour, -30 * 24 * time.Hour} {
		pages = append(pages, []driftproof.Event{{Shard: "s", Seq: driftproof.Seq(i + 1), Time: began.Add(off), History: 77}})
	}
	if k.send(pages...); len(k.records) != len(pages) {
		t.Fatalf("the topic has %d records", len(k.records))
	}
	for i, r := range k.records {
		label := pages[i][0].Time
		if header(r, timeHeader) != strconv.FormatInt(label.UnixMilli(), 10) || header(r, historyHeader) != "77" ||
			i != 1 && !r.Timestamp.Equal(label) || i == 1 && (r.Timestamp.Before(began) || r.Timestamp.After(time.Now())) {
			t.Errorf("the event of %v has the timestamp %v, and the headers %q", label, r.Timestamp, r.Headers)
		}
	}
}

func TestACopyThatKafkaConfirmsNothingToFailsItsShares(t *testing.T) {
	r := newTrial(t)
	k := newTopic(t, func([]byte, kmsg.RecordBatch) *kerr.Error { return kerr.NotEnoughReplicas }) // the client would try for ever
	r.grow(1)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	defer log.Close()
	cmd := r.command("kafka", "out", "scans", "--brokers", strings.Join(k.brokers, ","))
	cmd.Stderr = log
	check(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	await(t, "a handler fails", func() bool {
		text, err := os.ReadFile(log.Name())
		check(t, err)
		return regexp.MustCompile("a handler failed.*has confirmed nothing").Match(text)
	})
}

func TestKafkasCAFileMayBeginWithAByteOrderMark(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	name := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(name, append([]byte("\uFEFF"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})...), 0o600))
	_, err := kafkaCmd{CA: name}.security()
	check(t, err)
}
