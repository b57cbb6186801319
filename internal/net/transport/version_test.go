package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestHandshakesPassOnTheVersionAndStopAnOutdatedNode(t *testing.T) {
	type end struct {
		program     version.Program
		knows, want uint8
		stops       bool
	}
	a, b, c := version.Program{Release: "A", Oldest: 3, Newest: 3}, version.Program{Release: "B", Oldest: 3, Newest: 4}, version.Program{Release: "C", Oldest: 4, Newest: 5}
	for name, test := range map[string]struct {
		from, to end
		gateway  bool
		refusal  string
	}{
		"two releases before the raise": {from: end{a, 3, 3, false}, to: end{b, 3, 3, false}},
		"the caller learns":             {from: end{c, 3, 4, false}, to: end{b, 4, 4, false}},
		"the caller is outdated":        {from: end{a, 3, 3, true}, to: end{b, 4, 4, false}, refusal: "run release B"},
		"the callee is outdated":        {from: end{b, 4, 4, false}, to: end{a, 3, 3, true}, refusal: "run release B"},
		"a version was skipped":         {from: end{c, 3, 3, false}, to: end{a, 3, 3, false}, refusal: "stop every node and start them all on the later release"},
		"an upgrade was not finished":   {from: end{c, 3, 3, false}, to: end{b, 3, 3, false}, refusal: "run `driftproof upgrade finish`"},
		"both have old data, or none":   {from: end{c, 3, 3, false}, to: end{c, 3, 3, false}},
		"the earlier release is empty":  {from: end{b, 3, 4, false}, to: end{c, 4, 4, false}},
		"a gateway is not believed":     {from: end{b, 4, 4, false}, to: end{a, 3, 3, false}, gateway: true, refusal: "run release B"},

		// A server of 0.4.0 would take a vouch from any door, and ignore its options.
		"no gateway reaches a server of 0.4.0": {from: end{version.This(), 3, 4, false}, to: end{b, 4, 4, false}, gateway: true, refusal: "cannot run beside the earlier release"},
		"no server reaches one":                {from: end{version.This(), 4, 4, false}, to: end{b, 4, 4, false}, refusal: "cannot run beside the earlier release"},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := version.NewTracker(test.from.program, test.from.knows, nil), version.NewTracker(test.to.program, test.to.knows, nil)
			self := uint64(2)
			if test.gateway {
				self = 0
			}
			caller, callee := New(Config{Cluster: "c", Self: self, Versions: from}), New(Config{Cluster: "c", Self: 1, Versions: to})
			callee.Handle(Link, func(net.Conn, uint64) {})
			near, far := net.Pipe()
			answered := make(chan struct{})
			go func() {
				_, _, _ = callee.answer(far)
				close(answered)
			}()
			_, err := caller.greet(near, &pb.Member{Id: 1}, Link)
			<-answered
			if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("the handshake gave %v", err)
			}
			for tracker, e := range map[*version.Tracker]end{from: test.from, to: test.to} {
				if _, stopped := errors.AsType[*version.TooNew](context.Cause(tracker.Outdated())); stopped != e.stops || tracker.Known() != e.want {
					t.Errorf("%+v now knows version %d, and stopped: %v", e, tracker.Known(), stopped)
				}
			}
		})
	}
}
