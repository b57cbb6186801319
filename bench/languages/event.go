package main

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/driftproof/driftproof"
)

// In every language, an event is its number in 8 bytes, big-endian, and then noise.
const eventBytes = 200

func newEvent(seq driftproof.Seq) []byte {
	event := make([]byte, eventBytes)
	binary.BigEndian.PutUint64(event, uint64(seq))
	_, _ = rand.Read(event[8:]) // it never fails
	return event
}

func checkEvent(e driftproof.Event) error {
	if len(e.Data) != eventBytes || binary.BigEndian.Uint64(e.Data) != uint64(e.Seq) {
		return fmt.Errorf("event %d has other bytes than were sent", e.Seq)
	}
	return nil
}
