package wire

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"
)

func TestAnEventWithoutASubjectIsCodedAsEarlierReleasesDo(t *testing.T) {
	for _, size := range []int{0, 127, 128, MaxEventBytes} {
		if payload := make([]byte, size); !bytes.Equal(AppendAbout(nil, "", payload), AppendEvent(nil, payload)) {
			t.Errorf("an event of %d bytes is coded differently", size)
		}
	}
}

func TestClientsAndDoorsAgreeOnSubjects(t *testing.T) {
	longest := strings.Repeat("s", MaxSubjectBytes)
	for _, c := range []struct {
		Message
		ok bool
	}{
		{Message{"parcel 17/é", nil}, true},
		{Message{longest, make([]byte, MaxEventBytes)}, true},
		{Message{"s", make([]byte, MaxEventBytes+1)}, false},
		{Message{"parcel-17\r", nil}, false},
		{Message{"\uFEFFparcel", nil}, false},
		{Message{"\xff", nil}, false},
	} {
		coded, a := AppendAbout(nil, c.Subject, c.Data), Append{Count: 1}
		if client, door := CheckMessages(nil, []Message{c.Message}), a.CheckEvents(coded); (client == nil) != c.ok || (door == nil) != c.ok {
			t.Errorf("of the subject %q a client says %v, and a door %v", c.Subject, client, door)
		}
		event, n, rest, _ := NextEvent(coded)
		if string(event[:n]) != c.Subject || len(event[n:]) != len(c.Data) || len(rest) > 0 ||
			int(SizeAbout(c.Subject, c.Data)) != len(coded) || EventSum(event, n) != MessageSum(c.Message) {
			t.Errorf("the event with the subject %q does not read back", c.Subject)
		}
	}
	if CheckSubject(longest+"s") == nil {
		t.Error("a subject of 256 bytes was taken")
	}
}

func TestASubjectCannotBeLongerThanItsEvent(t *testing.T) {
	for _, word := range []uint64{SizeWord(2, 3), 256<<sizeBits | 300, 1 << 63} {
		if _, _, _, ok := NextEvent(append(binary.AppendUvarint(nil, word), make([]byte, 300)...)); ok {
			t.Errorf("the size %#x was taken", word)
		}
	}
}
