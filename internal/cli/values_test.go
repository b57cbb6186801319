package cli

import (
	"fmt"
	"testing"
	"time"
)

// Members and ages are also printed for the user to give again, so they must survive that.
func FuzzValues(f *testing.F) {
	for _, text := range []string{"7d", "90m", "10GiB", "1=db1:7450,[::1]:7400", "db1:7400", "4=st1:7450", "st1,st2,st3", "2030-01-31T08:00:00Z"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		survives[age](t, text)
		survives[memberSpec](t, text)
		survives[storageSpec](t, text)
		if size := new(byteSize); size.UnmarshalText(text) == nil {
			_ = size.String()
		}
		_ = new(doorSpec).UnmarshalText(text)
		_ = new(setSpec).UnmarshalText(text)
		_, _ = parseSince(string(text), time.Time{})
	})
}

func survives[V comparable, P interface {
	*V
	UnmarshalText([]byte) error
}](t *testing.T, text []byte) {
	var v, again V
	if P(&v).UnmarshalText(text) != nil {
		return
	}
	if err := P(&again).UnmarshalText(fmt.Append(nil, v)); err != nil || again != v {
		t.Fatalf("%q was read as %v, and that as %v: %v", text, v, again, err)
	}
}
