package door

import (
	"bytes"
	"context"
	"runtime/pprof"
	"testing"
)

func TestAnIdleClientHasNoGoroutine(t *testing.T) {
	var r *rig
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { r = newRig(t) })
	c := r.greet()
	r.until("no goroutine of this door reads", func() bool {
		var profile bytes.Buffer
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1)
		for stack := range bytes.SplitSeq(profile.Bytes(), []byte("\n\n")) {
			if bytes.Contains(stack, []byte(t.Name()+`"`)) && bytes.Contains(stack, []byte("door.(*conn).")) {
				return false
			}
		}
		return true
	})
	c.append(1, 100)
	if n := appendsIn(<-r.servers[0].bundles); n != 1 {
		t.Fatalf("the bundle has %d appends", n)
	}
	_ = c.Close()
	r.until("the door forgets the client", func() bool { return len(r.conns()) == 0 })
}
