//go:build linux

package main

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
)

// largeMark ends the name of a batch whose events are 100 times the usual size.
const largeMark = "+"

// payload makes an event of about 200 printable bytes. They follow from its first two words, so a reader
// can tell by itself whether every byte is right, and need record only whose event it is.
func payload(batch string, index uint64) []byte {
	data := fmt.Appendf(make([]byte, 0, 320), "%s %d ", batch, index)
	hash := fnv.New64a()
	hash.Write(data)
	x := hash.Sum64()
	size := 100 + int(x%200)
	if strings.HasSuffix(batch, largeMark) {
		size *= 100
	}
	for len(data) < size {
		x = x*6364136223846793005 + 1442695040888963407
		data = append(data, 'a'+byte(x>>60))
	}
	return data
}

func payloads(batch string, count uint64) [][]byte {
	events := make([][]byte, count)
	for i := range events {
		events[i] = payload(batch, uint64(i))
	}
	return events
}

// span is Count events that a reader got in a row: those of Batch from Index on, numbered from Seq.
type span struct {
	Seq, Count, Token, Index uint64
	Batch                    string
}

// extend adds an event to spans. Bytes that no worker can have made get a batch name that none has.
func extend(spans []span, seq, token uint64, data []byte) []span {
	name, rest, _ := bytes.Cut(data, []byte(" "))
	number, _, _ := bytes.Cut(rest, []byte(" "))
	batch := string(name)
	index, err := strconv.ParseUint(string(number), 10, 64)
	if err != nil || !bytes.Equal(data, payload(batch, index)) {
		batch = fmt.Sprintf("garbled %.80q", data)
	}
	if len(spans) > 0 {
		last := &spans[len(spans)-1]
		if last.Batch == batch && last.Token == token && last.Seq+last.Count == seq && last.Index+last.Count == index {
			last.Count++
			return spans
		}
	}
	return append(spans, span{Seq: seq, Count: 1, Token: token, Index: index, Batch: batch})
}
