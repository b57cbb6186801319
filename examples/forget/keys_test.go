package forget

import (
	"bytes"
	"errors"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOneParcelIsErasedFromCopiesThatWereMadeBefore(t *testing.T) {
	keys, client := Keys(t.TempDir()), driftprooftest.New(t, driftprooftest.Options{}).Client()
	lease, err := client.Acquire(t.Context(), "depot")
	check(t, err)
	address := func(parcel string) []byte { return []byte("the address of " + parcel) }
	for _, parcel := range []string{"p1", "p2", "p1"} {
		sealed, err := keys.Seal(parcel, address(parcel))
		check(t, err)
		_, err = lease.AppendMessages(nil, driftproof.Message{Subject: parcel, Data: sealed})
		check(t, err)
	}
	var copied []driftproof.Event // a backup or an export has the same bytes
	for e, err := range client.Read(t.Context(), "depot", driftproof.ReadOptions{}) {
		check(t, err)
		copied = append(copied, e)
	}
	if check(t, keys.Forget("p1")); len(copied) != 3 {
		t.Fatalf("the stream has %d events", len(copied))
	}
	for _, e := range copied {
		field, err := keys.Open(e.Subject, e.Data)
		if erased := e.Subject == "p1"; erased != errors.Is(err, ErrForgotten) || erased == bytes.Equal(field, address(e.Subject)) || bytes.Contains(e.Data, []byte("address")) {
			t.Errorf("the event %q of %s opens as %q: %v", e.Data, e.Subject, field, err)
		}
	}
	if _, err := keys.Seal("p1", address("p1")); !errors.Is(err, ErrForgotten) {
		t.Errorf("a late scan gave %v", err)
	}
}
