package archive

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// slowBucket takes 10 s for each piece of an upload.
type slowBucket struct {
	Bucket
	clock *clock.Manual
	piece int64
}

func (b slowBucket) Put(ctx context.Context, _ string, data *io.SectionReader) error {
	for ctx.Err() == nil {
		if _, err := io.CopyN(io.Discard, data, b.piece); err != nil {
			return nil //nolint:nilerr // it is the end
		}
		b.clock.Advance(10 * time.Second)
	}
	return ctx.Err()
}

func TestAnUploadIsGivenUpOnlyIfItGetsNowhere(t *testing.T) {
	for piece, moves := range map[int64]bool{100_000: true, 100: false} {
		clk := new(clock.Manual)
		if err := New(slowBucket{clock: clk, piece: piece}, clk).Put(t.Context(), "run", section(make([]byte, 4<<20))); (err == nil) != moves {
			t.Errorf("with %d bytes in 10 s it gave %v", piece, err)
		}
	}
}

func TestRequestsAreSignedWithTheStoresTime(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -48 * time.Hour} {
		a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(ahead).UTC()
			w.Header().Set("Date", now.Format(http.TimeFormat))
			signed, err := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
			if err != nil || signed.Sub(now).Abs() > 15*time.Minute || !strings.Contains(r.Header.Get("Authorization"), signed.Format("id/20060102")+"/here/s3/") {
				w.WriteHeader(http.StatusForbidden)
				_, _ = io.WriteString(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
			} else if body, _ := io.ReadAll(r.Body); string(body) != "events" { // signed chunks would have the wrong time in them
				t.Errorf("the store got %q", body)
			}
		})
		if err := a.Put(t.Context(), "run", section([]byte("events"))); err != nil {
			t.Errorf("with a store that is %v ahead: %v", ahead, err)
		}
	}
}

// bufferedBucket takes a whole upload at once, as a proxy or a socket's buffer does, and answers much later.
type bufferedBucket struct {
	Bucket
	clock *clock.Manual
	takes time.Duration
}

func (b bufferedBucket) Put(ctx context.Context, _ string, data *io.SectionReader) error {
	_, _ = io.Copy(io.Discard, data)
	b.clock.Advance(b.takes)
	return ctx.Err()
}

func TestAnUploadThatWaitsInABufferIsGivenLonger(t *testing.T) {
	for takes, ends := range map[time.Duration]bool{90 * time.Second: true, 100 * time.Second: false} {
		clk := new(clock.Manual)
		if err := New(bufferedBucket{clock: clk, takes: takes}, clk).Put(t.Context(), "run", section(make([]byte, 4<<20))); (err == nil) != ends {
			t.Errorf("an upload that takes %v gave %v", takes, err)
		}
	}
}
