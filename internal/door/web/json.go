package web

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/driftproof/driftproof/internal/pb"
)

// Pages of events are nearly all that the API sends, and protojson allocates 14 times for each
// event. These functions write the same JSON directly. A test holds the two together.

// eventOverhead is at least what an event's JSON takes apart from its data.
const eventOverhead = 128

func readJSON(out []byte, page *pb.ReadResponse) []byte {
	out = slices.Grow(out, eventsSize(page.GetEvents()))
	out = appendEvents(append(out, `{"events":`...), page.GetEvents())
	out = strconv.AppendUint(append(out, `,"next":"`...), page.GetNext(), 10)
	out = strconv.AppendUint(append(out, `","end":"`...), page.GetEnd(), 10)
	mark, _ := json.Marshal(page.GetMark()) // a string never fails
	return append(append(append(out, `","mark":`...), mark...), '}')
}

func feedJSON(out []byte, page *pb.FeedResponse) []byte {
	size := 0
	for _, s := range page.GetStreams() {
		size += eventsSize(s.GetEvents())
	}
	out = appendList(append(slices.Grow(out, size), `{"streams":`...), page.GetStreams(), func(out []byte, s *pb.StreamEvents) []byte {
		return append(appendEvents(append(openShard(out, s.GetShard()), `,"events":`...), s.GetEvents()), '}')
	})
	out = base64.StdEncoding.AppendEncode(append(out, `,"position":"`...), page.GetPosition())
	out = strconv.AppendBool(append(out, `","caughtUp":`...), page.GetCaughtUp())
	out = strconv.AppendUint(append(out, `,"lagMs":"`...), page.GetLagMs(), 10)
	out = appendList(append(out, `","missed":`...), page.GetMissed(), func(out []byte, m *pb.MissedEvents) []byte {
		return append(strconv.AppendUint(append(openShard(out, m.GetShard()), `,"before":"`...), m.GetBefore(), 10), `"}`...)
	})
	out = append(out, `,"skipped":[]`...) // the door has moved those to "missed"
	out = strconv.AppendUint(append(out, `,"reached":"`...), page.GetReached(), 10)
	return append(strconv.AppendUint(append(out, `","end":"`...), page.GetEnd(), 10), `"}`...)
}

// openShard begins an object whose first field is a shard's name.
func openShard(out []byte, name string) []byte {
	quoted, _ := json.Marshal(name) // a string never fails
	return append(append(out, `{"shard":`...), quoted...)
}

func eventsSize(events []*pb.Event) int {
	size := eventOverhead
	for _, e := range events {
		size += eventOverhead + len(e.GetSubject()) + base64.StdEncoding.EncodedLen(len(e.GetData()))
	}
	return size
}

func appendEvents(out []byte, events []*pb.Event) []byte {
	return appendList(out, events, func(out []byte, e *pb.Event) []byte {
		out = strconv.AppendUint(append(out, `{"seq":"`...), e.GetSeq(), 10)
		out = strconv.AppendUint(append(out, `","token":"`...), e.GetToken(), 10)
		out = strconv.AppendInt(append(out, `","timeUnixMs":"`...), e.GetTimeUnixMs(), 10)
		out = base64.StdEncoding.AppendEncode(append(out, `","data":"`...), e.GetData())
		if out = append(out, '"'); e.Subject != nil {
			quoted, _ := json.Marshal(e.Subject) // a string never fails
			out = append(append(out, `,"subject":`...), quoted...)
		}
		return append(out, '}')
	})
}

func appendList[T any](out []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	out = append(out, '[')
	for i, item := range items {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendItem(out, item)
	}
	return append(out, ']')
}
