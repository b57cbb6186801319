package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// An event's bytes are its subject and then its payload. Wherever their size is coded, in a bundle, a run or a page, the subject's length
// lies in bits of that number which no size reaches. So an event without a subject is coded as it was before version 5, and code that
// only moves events need not know of subjects. See journal/subjects.md.
const (
	MaxSubjectBytes = 255
	sizeBits        = 21
	_               = uint(1<<sizeBits - 1 - MaxEventBytes - MaxSubjectBytes)
)

// Message is an event that has no number yet. An empty Subject means that it has none.
type Message = struct {
	Subject string
	Data    []byte
}

// SizeWord returns the number that stands for an event of so many bytes in all.
func SizeWord(size int, subjectLen uint8) uint64 { return uint64(size) | uint64(subjectLen)<<sizeBits }

// SplitSize undoes SizeWord. For a number that is none, the size is more than any buffer holds.
func SplitSize(word uint64) (size uint64, subjectLen uint8) {
	size, subject := word&(1<<sizeBits-1), word>>sizeBits
	if subject > min(size, MaxSubjectBytes) {
		return 1 << 62, 0
	}
	return size, uint8(subject)
}

// AppendAbout is AppendEvent for an event that may have a subject.
func AppendAbout(b []byte, subject string, payload []byte) []byte {
	return append(append(binary.AppendUvarint(b, SizeWord(len(subject)+len(payload), uint8(len(subject)))), subject...), payload...)
}

// SizeAbout returns how many bytes AppendAbout adds.
func SizeAbout(subject string, payload []byte) uint32 {
	size := len(subject) + len(payload)
	return uint32(protowire.SizeVarint(SizeWord(size, uint8(len(subject)))) + size)
}

// EventSum returns a checksum of an event's bytes, which also covers where its subject ends.
func EventSum(event []byte, subjectLen uint8) uint64 { return xxhash.Sum64(event) + uint64(subjectLen) }

// MessageSum returns the EventSum that a message has once it is stored.
func MessageSum(m Message) uint64 {
	var d xxhash.Digest
	d.Reset()
	_, _ = d.WriteString(m.Subject) // neither can fail
	_, _ = d.Write(m.Data)
	return d.Sum64() + uint64(len(m.Subject))
}

// CheckSubject says why an event cannot have this subject. The empty one stands for none.
func CheckSubject[T string | []byte](subject T) error {
	if len(subject) > MaxSubjectBytes {
		return fmt.Errorf("a subject is at most %d bytes, and this one has %d", MaxSubjectBytes, len(subject))
	}
	for i := range len(subject) {
		if subject[i] < ' ' || subject[i] > '~' {
			return checkText("subject", string(subject))
		}
	}
	return nil
}

func checkText(what, text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("the %s %q is not valid UTF-8", what, text)
	}
	for _, r := range text {
		if unicode.IsControl(r) || r == '\uFEFF' {
			return fmt.Errorf("the %s %q holds the invisible character %U", what, text, r)
		}
	}
	return nil
}

func checkEvent[T string | []byte](subject T, payloadBytes int) error {
	if payloadBytes > MaxEventBytes {
		return errEventSize(payloadBytes)
	}
	return CheckSubject(subject)
}

// CheckMessages is CheckAppend for events that may have subjects.
func CheckMessages(cursor []byte, messages []Message) error {
	total := 0
	for _, m := range messages {
		if err := checkEvent(m.Subject, len(m.Data)); err != nil {
			return err
		}
		total += len(m.Subject) + len(m.Data)
	}
	return checkBatch(len(cursor), len(messages), total)
}

// CheckPaired says why the two lists of a request do not go together.
func CheckPaired(events [][]byte, subjects []string) error {
	if len(subjects) != 0 && len(subjects) != len(events) {
		return pb.Errorf(pb.Code_CODE_INVALID, "there are %d subjects for %d events: give none, or one for each, which may be empty", len(subjects), len(events))
	}
	return nil
}

// Messages pairs those lists.
func Messages(events [][]byte, subjects []string) ([]Message, error) {
	if err := CheckPaired(events, subjects); err != nil {
		return nil, err
	}
	messages := make([]Message, len(events))
	for i := range messages {
		if messages[i].Data = events[i]; len(subjects) > 0 {
			messages[i].Subject = subjects[i]
		}
	}
	return messages, nil
}

// AllowSubjects says why a cluster of some version has no subjects.
func AllowSubjects(cluster uint8) error {
	if cluster >= version.V5 {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "subjects and inboxes need version %d of the cluster: upgrade its nodes, and run `driftproof upgrade finish`", version.V5)
}

// AnySubject reports whether a batch has a subject.
func AnySubject(messages []Message, items []Item) bool {
	return slices.ContainsFunc(messages, func(m Message) bool { return m.Subject != "" }) ||
		slices.ContainsFunc(items, func(item Item) bool { return item.Subject != "" })
}

// SubjectHash is what indexes know a subject by. It is part of the formats of runs and bundles.
func SubjectHash(subject []byte) uint64 { return xxhash.Sum64(subject) }
