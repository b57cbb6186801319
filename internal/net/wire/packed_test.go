package wire

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func packedPage(events int) (heads []byte, payloads [][]byte, want []string) {
	var data []byte
	for i := range events {
		payload := bytes.Repeat(fmt.Append(nil, "scan ", i), i%7)
		h := PageHead{Seq: Seq(i), Token: 9, UnixMilli: int64(i - 3), Size: len(payload)}
		if i%3 == 0 {
			h.Name = fmt.Append(nil, "scans/", i)
		}
		heads, data, want = h.Append(heads), append(data, payload...), append(want, fmt.Sprint(h, string(payload)))
	}
	return Pack(nil, heads), [][]byte{Pack(nil, data[:len(data)/3]), Pack(nil, data[len(data)/3:])}, want
}

func TestAPackedPageComesBackWholeOrNotAtAll(t *testing.T) {
	for _, events := range []int{5, 100, 20_000} {
		heads, payloads, want := packedPage(events)
		var got []string
		if err := UnpackPage(heads, payloads, func(h PageHead, payload []byte) { got = append(got, fmt.Sprint(h, string(payload))) }); err != nil || !slices.Equal(got, want) {
			t.Errorf("%d events came back as %d others: %v", events, len(got), err)
		}
		for _, wrong := range [][][]byte{payloads[:1], append(payloads, payloads[0])} {
			if UnpackPage(heads, wrong, func(PageHead, []byte) {}) == nil {
				t.Errorf("%d heads were taken with %d of 2 blocks of payloads", events, len(wrong))
			}
		}
	}
}

func FuzzPackedPage(f *testing.F) {
	for _, events := range []int{5, 100, 2000} {
		heads, payloads, _ := packedPage(events)
		f.Add(heads, payloads[0], payloads[1])
	}
	f.Fuzz(func(t *testing.T, heads, first, second []byte) {
		_ = UnpackPage(heads, [][]byte{first, second}, func(h PageHead, payload []byte) {
			if h.Size != len(payload) {
				t.Errorf("a payload of %d bytes has a head for %d", len(payload), h.Size)
			}
		})
	})
}
