package web

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestALongReplyEndsWhenItsKeyIsRevoked(t *testing.T) {
	revoked, down := pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "revoked"), pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no leader")
	for name, c := range map[string]struct {
		verdicts []error // before each write
		status   int
		body     string
	}{
		"in the middle":         {[]error{nil, down, revoked, nil}, http.StatusOK, "xx"},
		"before its first byte": {[]error{revoked, nil}, http.StatusUnauthorized, revoked.Error() + "\n"},
	} {
		var verdict error
		clk, reply := new(clock.Manual), httptest.NewRecorder()
		authenticate := func(context.Context, string) (*pb.Key, error) { return &pb.Key{}, verdict }
		whileValid(authenticate, clk, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for _, verdict = range c.verdicts {
				clk.Advance(time.Second)
				_, _ = io.WriteString(w, "x")
			}
			if r.Context().Err() == nil {
				t.Errorf("%s: the work goes on", name)
			}
		})).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		if reply.Code != c.status || reply.Body.String() != c.body {
			t.Errorf("%s: got %d, %q", name, reply.Code, reply.Body)
		}
	}
}
