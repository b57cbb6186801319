package fleet

import (
	"context"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// lookupGrace is how long lookups may go on after the timed part. It ends before the host stops waiting, or the slowest would go uncounted.
const lookupGrace = 20 * time.Second

// lookUpSubjects reads the parcels that a schedule draws from the past.
func (r *readers) lookUpSubjects(ctx context.Context, c *driftproof.Client, s *schedule) {
	s.run(func(due time.Duration) bool { return r.sleepUntil(ctx, due) }, func(parcel uint32, due time.Duration) {
		r.lookUp(ctx, c, s.past, int(parcel), due)
	})
}

// lookUp counts a lookup that is given up with the time that it has reached.
func (r *readers) lookUp(ctx context.Context, c *driftproof.Client, p *past.Past, parcel int, due time.Duration) {
	r.tails.Add(1)
	defer r.tails.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, r.source.End()+lookupGrace-r.elapsed(record.Now()))
	defer cancel()
	subject := past.Subject(parcel)
	events, err := eventsAbout(ctx, c, subject)
	for err != nil && retry(ctx, "look up a subject", err) {
		events, err = eventsAbout(ctx, c, subject)
	}
	if r.measure(record.SubjectRead, due, record.Now()); err != nil {
		return
	}
	r.measure(record.SubjectChecked, due, record.Now())
	// No clock within the drift bound counts twice the true time.
	if wrong := p.Check(parcel, events, 2*time.Since(r.Founded)); wrong != nil {
		r.record.Violation("promise 2: the answer about %s is wrong: %v", subject, wrong)
	}
}

func eventsAbout(ctx context.Context, c *driftproof.Client, subject string) (events []driftproof.Event, _ error) {
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Subject: subject, SkipTrimmed: true}) {
		if err != nil {
			return nil, err
		}
		events = append(events, page.Events...)
	}
	return events, nil
}
