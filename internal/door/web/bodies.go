package web

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// maxBodiesBytes bounds the bodies of all calls that are being read or answered.
	maxBodiesBytes = 256 << 20
	// A body's first bytes are free, so that small calls pass however many large appends wait. They
	// cost less than the call's goroutine.
	freeBodyBytes = 2 << 10
	// maxInflation is the most that gzip makes of one byte.
	maxInflation = 1032
)

// bodyBudget counts bytes as they arrive, so a client that announces a large body and sends none
// holds nothing. It refuses a call and never makes one wait: half-read bodies could wait for each other.
type bodyBudget struct {
	limit int64
	used  atomic.Int64
}

func (b *bodyBudget) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &countedBody{ReadCloser: r.Body, budget: b, reply: w, weight: 1}
		for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
			if coding := r.Header.Get(header); coding != "" && coding != "identity" {
				body.weight = maxInflation
			}
		}
		defer func() { b.used.Add(-body.charged) }()
		counted := r.WithContext(context.WithValue(r.Context(), bodyInContext{}, body))
		counted.Body = body
		next.ServeHTTP(w, counted)
	})
}

type countedBody struct {
	io.ReadCloser
	budget                *bodyBudget
	reply                 http.ResponseWriter
	weight, read, charged int64
	items                 int64 // the wire.ItemCost of what was read
}

type bodyInContext struct{}

// endMessage makes a stream's next message count as a body of its own. What was read so far stays
// charged until release is called.
func (c *countedBody) endMessage() (release func()) {
	charged := c.charged
	c.read, c.items, c.charged = 0, 0, 0
	return func() { c.budget.used.Add(-charged) }
}

func (c *countedBody) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.read += int64(n)
	if refusal := c.charge(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (c *countedBody) addItems(cost int64) error {
	c.items += cost
	return c.charge()
}

func (c *countedBody) charge() error {
	// Connect keeps no more than maxRequestBytes of a body, however long it is.
	more := min(c.read*c.weight, maxRequestBytes) + c.items - freeBodyBytes - c.charged
	if more <= 0 {
		return nil
	}
	c.charged += more
	if c.budget.used.Add(more) > c.budget.limit {
		return connectError(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"the door is working on %d MiB of HTTP requests: send this one again unchanged, or add a gateway", c.budget.limit>>20))
	}
	return nil
}
