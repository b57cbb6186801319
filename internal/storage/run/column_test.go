package run

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/varint"
)

// aboutEach writes and checks a run with one event for each subject.
func aboutEach(t testing.TB, subjects []string, payload func(subject string) string) opened {
	var list []piece
	for i, subject := range subjects {
		events := []Event{{Seq: 1, Token: 1, Index: 2, SubjectLen: uint8(len(subject)), Data: []byte(subject + payload(subject))}}
		list = append(list, piece{SpanOf(wire.ShardID(i), events), events})
	}
	o := writeOpened(t, windowOf(0, list))
	got, _, err := read(o.file, o.info)
	if err != nil || len(got) != len(list) {
		t.Fatalf("%d of %d events came back: %v", len(got), len(list), err)
	}
	for i, p := range got {
		if e, want := p.events[0], list[i].events[0]; e.SubjectLen != want.SubjectLen || !bytes.Equal(e.Data, want.Data) {
			t.Fatalf("%+v came back as %+v", want, e)
		}
	}
	return o
}

func TestASubjectCostsLittleMoreThanItsEntropy(t *testing.T) {
	random, subjects := rand.New(rand.NewPCG(1, 2)), make([]string, 2000)
	scan := func(string) string { return fmt.Sprintf(`{"scan":"%x","note":"%150s"}`, random.Uint64(), "") }
	without := aboutEach(t, subjects, scan).IndexOffset()
	for i := range subjects {
		subjects[i] = fmt.Sprintf("HL%010d", random.Int64N(1e10)) // 4.2 bytes
	}
	if each := float64(aboutEach(t, subjects, scan).IndexOffset()-without) / float64(len(subjects)); each > 5.5 {
		t.Errorf("a subject takes %.1f bytes", each)
	}
	if o := aboutEach(t, subjects, func(subject string) string { return scan("") + subject }); o.file[0]&withColumn != 0 {
		t.Error("subjects that their payloads repeat are stored twice")
	}
}

// FuzzColumn writes any subjects, and reads any bytes in place of their column.
func FuzzColumn(f *testing.F) {
	f.Add(strings.Repeat("ab,abc,,abd,", 9), []byte("\x02abcd"))
	f.Add(strings.Repeat("same,", 20), []byte("\x05samer"))
	f.Add(strings.Repeat("a,"+strings.Repeat("z", 255)+",", 200), []byte{})
	f.Fuzz(func(t *testing.T, list string, column []byte) {
		subjects := strings.Split(list, ",")
		for i, s := range subjects {
			subjects[i] = s[:min(len(s), wire.MaxSubjectBytes)]
		}
		o := aboutEach(t, subjects, func(subject string) string { return "??"[:len(subject)%3] })
		c := o.Seek(o.blocks(), 0, 0)
		defer c.Close()
		if c.Next(); c.readBlock() == nil && c.packed[0]&withColumn != 0 {
			rest, other := must(c.subjects.open(c.packed[1:])), compress(nil, column, codecZstd)[1:]
			c.packed = append(append(varint.Append([]byte{c.packed[0]}, uint64(len(other))), other...), rest...)
			if err := c.unpack(); err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
		}
	})
}
