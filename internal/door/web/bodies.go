package web

import (
	"context"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	maxBodiesBytes = 256 << 20
	// A body's first bytes are free, so that small calls pass however many large appends wait. They
	// cost less than the call's goroutine.
	freeBodyBytes = 2 << 10
	// maxInflation is the most that gzip makes of one byte.
	maxInflation = 1032
	// bodySilence is how long a client may send nothing in the middle of a body, or between a stream's requests.
	bodySilence = time.Minute
)

// guard counts a body's bytes as they arrive, so a client that announces a large one and sends none holds nothing.
func (b *bodyBudget) guard(clk clock.Clock, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &countedBody{ReadCloser: r.Body, budget: b, holder: holder{r.RemoteAddr, keyOf(r.Context()).GetId()}, reply: w, weight: 1, clock: clock.Steady(clk)}
		body.deadline = body.clock.Wall().Add(bodySilence + time.Second) // about the server's own
		for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
			if coding := r.Header.Get(header); coding != "" && coding != "identity" {
				body.weight = maxInflation
			}
		}
		defer func() { b.add(body.holder, -body.charged) }()
		counted := r.WithContext(context.WithValue(r.Context(), bodyInContext{}, body))
		counted.Body = body
		next.ServeHTTP(w, counted)
	})
}

type countedBody struct {
	io.ReadCloser
	budget *bodyBudget
	holder holder
	reply  http.ResponseWriter
	// size is the most that the present message can come to, at weight bytes for each that is read.
	weight, size, charged int64

	clock    clock.Clock
	deadline time.Time
	ended    bool
}

type bodyInContext struct{}

// endMessage makes a stream's next message count as a body of its own. What was read so far stays
// charged until release is called.
func (c *countedBody) endMessage() (release func()) {
	charged := c.charged
	c.size, c.charged = 0, 0
	return func() { c.budget.add(c.holder, -charged) }
}

func (c *countedBody) Read(p []byte) (int, error) {
	// The server's own deadline is for the whole body. Moving it is costly, so that is done once a second.
	// After the body's end it would cut off the reply.
	if now := c.clock.Wall(); !c.ended && c.deadline.Sub(now) < bodySilence {
		c.deadline = now.Add(bodySilence + time.Second)
		if err := http.NewResponseController(c.reply).SetReadDeadline(c.deadline); err != nil {
			return 0, err
		}
	}
	n, err := c.ReadCloser.Read(p)
	if c.ended = err != nil; n == 0 {
		return 0, err
	}
	// Connect keeps no more than maxRequestBytes of a body, however long it is.
	if refusal := c.chargeFor(min(c.size+int64(n)*c.weight, maxRequestBytes)); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// chargeDecoded charges a request for its items, and a compressed one for no more than it turned out to be.
func chargeDecoded(ctx context.Context, req proto.Message) error {
	body, counted := ctx.Value(bodyInContext{}).(*countedBody)
	if !counted {
		return nil
	}
	size := body.size
	if body.weight > 1 {
		size = int64(proto.Size(req))
	}
	return body.chargeFor(size + int64(wire.ItemCost(req)))
}

func (c *countedBody) chargeFor(size int64) error {
	more := max(size-freeBodyBytes, 0) - c.charged
	if c.size, c.charged = size, c.charged+more; !c.budget.add(c.holder, more) {
		return connectError(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"the door is working on %d MiB of HTTP requests: send this one again unchanged, or add a gateway", c.budget.limit>>20))
	}
	return nil
}
