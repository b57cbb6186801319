package varint

import (
	"bytes"
	"math"
	"testing"
)

func FuzzFillGivesWhatNextDoes(f *testing.F) {
	var edges []byte
	for shift := range 64 {
		edges = Append(edges, 1<<shift, 1<<shift-1, 0x5a5a5a5a5a5a5a5a>>shift)
	}
	f.Add(Append(edges, math.MaxUint64), uint8(7))
	f.Add(append(Append(nil, 1, 300), bytes.Repeat([]byte{0xff}, 20)...), uint8(5))
	f.Add([]byte{0x80, 0x80, 0, 5, 1, 2, 3, 4, 5, 0x80}, uint8(3))
	f.Fuzz(func(t *testing.T, coded []byte, count uint8) {
		rows, singly, row := Reader{Rest: coded}, Reader{Rest: coded}, make([]uint64, max(count, 1))
		for !singly.Bad {
			rows.Fill(row)
			for i, got := range row {
				if want := singly.Next(); got != want {
					t.Fatalf("number %d of a row is %d and not %d", i, got, want)
				}
			}
			if rows.Bad != singly.Bad || !bytes.Equal(rows.Rest, singly.Rest) {
				t.Fatalf("it has come to %+v and not to %+v", rows, singly)
			}
		}
	})
}
