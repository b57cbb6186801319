package wire

import (
	"bytes"
	"testing"
)

func TestATightBundleIsSmallerAndHoldsTheSameEvents(t *testing.T) {
	var b BundleBuilder
	fillBundle(&b, 200)
	usual := b.AppendStored(nil)
	b.Reset()
	_, events := fillBundle(&b, 200)
	b.Tight = true
	tight := b.AppendStored(nil)
	var parsed Bundle
	if err := parsed.Parse(tight); err != nil {
		t.Fatal(err)
	}
	if got, err := parsed.Events(nil); err != nil || !bytes.Equal(got, events) || len(tight) >= len(usual) {
		t.Errorf("%d bytes, against the usual %d, gave %d of %d: %v", len(tight), len(usual), len(got), len(events), err)
	}
	for _, size := range []int{len(events) - 1, len(events) + 1} {
		if _, ok := decompressAny(nil, parsed.block, codecZstd, size); ok {
			t.Errorf("%d bytes passed for %d", len(events), size)
		}
	}
}
