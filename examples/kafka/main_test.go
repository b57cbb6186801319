//go:build integration

package main

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/driftproof/driftproof/examples/internal/sourcetest"
)

func TestMain(m *testing.M) { sourcetest.Main(m, run) }

// broker is kfake, which speaks Kafka's protocol on loopback.
type broker struct {
	t        *testing.T
	cluster  *kfake.Cluster
	producer *kgo.Client
}

func startKafka(t *testing.T, options ...kgo.Opt) *broker { return startKafkaAs(t, nil, options...) }

func startKafkaAs(t *testing.T, settings []kfake.Opt, options ...kgo.Opt) *broker {
	t.Parallel()
	cluster, err := kfake.NewCluster(append(settings, kfake.SeedTopics(sourcetest.Partitions, topic))...)
	sourcetest.Check(t, err)
	t.Cleanup(cluster.Close)
	k := &broker{t: t, cluster: cluster}
	k.connect(options...)
	return k
}

func (k *broker) connect(options ...kgo.Opt) {
	var err error
	k.producer, err = kgo.NewClient(append(options, kgo.SeedBrokers(k.cluster.ListenAddrs()...), kgo.DefaultProduceTopic(topic),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))...)
	sourcetest.Check(k.t, err)
	k.t.Cleanup(k.producer.Close)
}

func (k *broker) env() string { return "KAFKA_BROKERS=" + strings.Join(k.cluster.ListenAddrs(), ",") }

func (k *broker) publish(partition int, parcel string, scan []byte) error {
	return k.producer.ProduceSync(k.t.Context(), &kgo.Record{Partition: int32(partition), Key: []byte(parcel), Value: scan}).FirstErr()
}

func (k *broker) request(request kmsg.Request) {
	_, err := k.producer.Request(k.t.Context(), request)
	sourcetest.Check(k.t, err)
}

func (k *broker) dropBefore(offset int64) {
	k.request(&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}}}})
}

func (k *broker) recreate(options ...kgo.Opt) {
	k.request(&kmsg.DeleteTopicsRequest{TopicNames: []string{topic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: kmsg.StringPtr(topic)}}})
	k.request(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: 1, ReplicationFactor: 1}}})
	k.connect(options...)
}

func (k *broker) transact(s *sourcetest.Story, scans string, end kgo.TransactionEndTry) {
	sourcetest.Check(k.t, k.producer.BeginTransaction())
	s.Publish(scans)
	sourcetest.Check(k.t, k.producer.EndTransaction(k.t.Context(), end))
}

func TestEachScanIsStoredOnceAndInOrder(t *testing.T) {
	k := startKafka(t)
	sourcetest.Run(t, k.env(), k.publish)
}

func TestACursorThatIsOnlyAnOffsetStillWorks(t *testing.T) {
	k := startKafka(t)
	sourcetest.NewStory(t, k.env(), k.publish).ResumeFromACount()
}

func TestScansThatKafkaHasDroppedAreNotSkipped(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.StoreAndStop("a")
	s.Publish("bc")
	k.dropBefore(2)
	s.StartWorker()
	s.AwaitRefusal("dropped the items 1 to 1", "a")
}

func TestCompactedScansAreNotSkipped(t *testing.T) {
	k := startKafka(t)
	k.request(&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "cleanup.policy", Value: kmsg.StringPtr("compact")}},
	}}})
	s := sourcetest.NewStory(t, k.env(), k.publish)
	sourcetest.Check(t, k.publish(0, "another parcel", []byte("a")))
	s.StartWorker()
	s.AwaitStored("a")
	s.StopWorker()
	s.Publish("bcdef")
	k.cluster.Compact()
	s.StartWorker()
	s.AwaitRefusal("dropped the items 1 to", "a")
}

func TestARecreatedTopicIsRefused(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitStored("abc")
	k.recreate()
	s.Publish("vwxyz")
	s.AwaitRefusal("created again", "abc")
}

// recreateAfterOffsets has the topic created again and filled just as a worker is told where the old one ends.
func (k *broker) recreateAfterOffsets(end int64, fill func()) {
	k.cluster.ControlKey(kmsg.ListOffsets.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if r.(*kmsg.ListOffsetsRequest).Topics[0].Partitions[0].Timestamp != latest {
			return nil, nil, false
		}
		k.cluster.DropControl()
		k.cluster.SleepControl(func() { k.recreate(); fill() })
		response := r.ResponseKind().(*kmsg.ListOffsetsResponse)
		response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Offset: end}}}}
		return response, nil, true
	})
}

func TestATopicThatIsRecreatedJustAfterItWasCheckedIsRefused(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitStored("abc")
	k.dropBefore(3)
	s.AwaitNoteOfDrop()
	s.StopWorker()
	k.recreateAfterOffsets(3, func() { s.Publish("vwxyz") })
	s.StartWorker()
	s.AwaitRefusal("created again", "abc")
}

// A producer chooses its records' times, so one that fills a new topic can repeat a record exactly.
func TestARecreatedTopicIsRefusedThoughItRepeatsTheLastRecord(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), func(_ int, parcel string, scan []byte) error {
		return k.producer.ProduceSync(t.Context(), &kgo.Record{Key: []byte(parcel), Value: scan, Timestamp: time.Unix(1e9, 0)}).FirstErr()
	})
	s.StoreAndStop("abc")
	k.recreate()
	s.Publish("vwcyz")
	s.StartWorker()
	s.AwaitRefusal("created again", "abc")
}

func TestRecordsOfARecreatedTopicAreNotTakenForAborted(t *testing.T) {
	k := startKafka(t, kgo.TransactionalID("scanner"))
	s := sourcetest.NewStory(t, k.env(), k.publish)
	k.transact(s, "a", kgo.TryCommit)
	k.transact(s, "wxyz", kgo.TryAbort) // the offsets 2 to 5
	var fetched, recreated atomic.Bool
	k.cluster.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		fetched.Store(true)
		return nil, nil, false
	})
	k.cluster.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		if fetched.Load() && !recreated.Swap(true) { // this is the client that is to read the aborted records
			k.cluster.SleepControl(func() {
				k.recreate(kgo.TransactionalID("another"))
				k.transact(s, "bcd", kgo.TryCommit)
			})
		}
		return nil, nil, false
	})
	s.StartWorker()
	s.AwaitRefusal("created again", "a")
	s.AwaitCursor(2)
}

func TestABrokerThatCannotTellOfARecreatedTopicIsRefused(t *testing.T) {
	k := startKafkaAs(t, []kfake.Opt{kfake.MaxVersions(kversion.V3_0_0())})
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("abc")
	s.StartWorker()
	s.AwaitRefusal("needs Kafka 3.1", "")
}

func TestTransactionsLeaveNoGapThatStopsThePartition(t *testing.T) {
	k := startKafka(t, kgo.TransactionalID("scanner"))
	s := sourcetest.NewStory(t, k.env(), k.publish)
	k.transact(s, "ab", kgo.TryCommit) // the offsets 0 and 1, and its marker at 2
	k.transact(s, "xy", kgo.TryAbort)
	k.transact(s, "c", kgo.TryCommit) // its marker is at 7
	s.StartWorker()
	s.AwaitCursor(8)
	k.dropBefore(8)
	s.AwaitNoteOfDrop()
	s.StopWorker()
	k.transact(s, "z", kgo.TryAbort)
	k.transact(s, "d", kgo.TryCommit)
	s.StartWorker()
	s.AwaitStored("abcd")
}

func TestAWorkerThatCannotReachKafkaGivesUpItsBlocks(t *testing.T) {
	k := startKafka(t)
	sourcetest.CutOffWorker(t, k.env(), "KAFKA_BROKERS="+sourcetest.SilentAddress(t), k.publish)
}

// At first the worker is told that three records have come and gone. A new leader then begins at offset 0.
func TestAQuietPartitionThatBeginsAgainIsRefused(t *testing.T) {
	k := startKafka(t)
	k.beginAgain(k.cluster.ShufflePartitionLeaders)
}

// The broker restarts empty and keeps its epoch, so that only a broken connection shows it.
func TestAPartitionThatBeginsAgainInTheSameEpochIsRefused(t *testing.T) {
	k := startKafka(t)
	k.beginAgain(func() {
		k.cluster.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
			return nil, errors.New("the broker restarts"), true
		})
	})
}

func (k *broker) beginAgain(restart func()) {
	t := k.t
	s := sourcetest.NewStory(t, k.env(), k.publish)
	var begunAgain atomic.Bool
	k.cluster.ControlKey(kmsg.ListOffsets.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if k.cluster.KeepControl(); begunAgain.Load() {
			return nil, nil, false
		}
		if r.(*kmsg.ListOffsetsRequest).Topics[0].Partitions[0].Timestamp == latest {
			begunAgain.Store(true)
			k.cluster.SleepControl(func() {
				restart()
				s.Publish("vwxyz")
			})
		}
		response := r.ResponseKind().(*kmsg.ListOffsetsResponse)
		response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Offset: 3}}}}
		return response, nil, true
	})
	s.StartWorker()
	s.AwaitRefusal("no longer matches", "")
}

func TestANewLeaderStopsNothing(t *testing.T) {
	k := startKafkaAs(t, []kfake.Opt{kfake.NumBrokers(1)})
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("ab")
	s.StartWorker()
	s.AwaitStored("ab")
	k.cluster.ShufflePartitionLeaders()
	s.Publish("cd")
	s.AwaitStored("abcd")
}

func TestTheGapsOfOneTransactionAreReadTogether(t *testing.T) {
	const gaps = 30
	k := startKafka(t)
	plain := *k
	k.connect(kgo.TransactionalID("scanner"))
	s := sourcetest.NewStory(t, k.env(), plain.publish)
	sourcetest.Check(t, k.producer.BeginTransaction())
	for range gaps {
		sourcetest.Check(t, k.publish(0, "parcel", []byte("x")))
		s.Publish("a")
	}
	sourcetest.Check(t, k.producer.EndTransaction(t.Context(), kgo.TryAbort))
	var connections atomic.Int32
	k.cluster.ControlKey(kmsg.ApiVersions.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		connections.Add(1)
		return nil, nil, false
	})
	s.StartWorker()
	if s.AwaitStored(strings.Repeat("a", gaps)); connections.Load() >= gaps {
		t.Errorf("the worker made %d connections for %d gaps", connections.Load(), gaps)
	}
}

func TestAWorkerWhoseFetchesFailGivesUpItsBlock(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	s.Publish("a")
	k.cluster.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		k.cluster.KeepControl()
		return nil, errors.New("the answer is lost"), true
	})
	s.StartWorker()
	s.AwaitLog("no fetch brings them", 1)
}

// crawlingListener sends one large answer of a broker over longer than a worker waits for a fetch that brings nothing.
type crawlingListener struct{ net.Listener }

type crawlingConn struct{ net.Conn }

func (l crawlingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return crawlingConn{conn}, err
}

func (c crawlingConn) Write(answer []byte) (int, error) {
	const perSecond = 2000
	for part := range slices.Chunk(answer, perSecond) {
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
		time.Sleep(time.Duration(len(part)/perSecond) * time.Second)
	}
	return len(answer), nil
}

func TestAFetchMayBeSlowWhileItsBytesArrive(t *testing.T) {
	k := startKafkaAs(t, []kfake.Opt{kfake.ListenFn(func(network, addr string) (net.Listener, error) {
		l, err := net.Listen(network, addr)
		return crawlingListener{l}, err
	})}, kgo.ProducerBatchCompression(kgo.NoCompression()))
	s := sourcetest.NewStory(t, k.env(), func(_ int, parcel string, scan []byte) error {
		padding := []kgo.RecordHeader{{Value: make([]byte, 36_000)}}
		return k.producer.ProduceSync(t.Context(), &kgo.Record{Key: []byte(parcel), Value: scan, Headers: padding}).FirstErr()
	})
	s.Publish("a")
	s.StartWorker()
	s.AwaitStored("a")
}

func TestAPartitionWithNoBlockIsReported(t *testing.T) {
	k := startKafka(t)
	s := sourcetest.NewStory(t, k.env(), k.publish)
	sourcetest.Check(t, k.publish(3, "parcel", []byte("a")))
	s.StartWorker()
	s.AwaitLog("no worker reads the topic's partition 3", 1)
}
