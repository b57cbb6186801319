package run

import (
	"bytes"
	"testing"
)

func TestHelpersChangeNoByte(t *testing.T) {
	list, ended := sample(4000)
	alone, _ := write(t, list, ended)
	var helped bytes.Buffer
	if _, err := Write(t.Context(), &helped, Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(ended), Helpers: 2}); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(alone, helped.Bytes()) {
		t.Errorf("helpers made a run of %d bytes that differs from the one of %d", helped.Len(), len(alone))
	}
}
