package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type publishCmd struct {
	Inbox    string  `arg:"" help:"The inbox's name."`
	Subject  subject `placeholder:"S" help:"What the events are about, such as a parcel. It chooses their partition."`
	Producer *string `placeholder:"ID" help:"Publish under this id, and leave out the lines that an earlier run with it has stored."`
	From     uint64  `placeholder:"N" help:"With --producer: the input starts at the producer's line N, which should be the first that the inbox lacks."`
	inputFlags
}

func (publishCmd) Help() string {
	return `Splits its input as "append" does, and exits once every line is durable. It waits out failovers and outages, and stores each line once.

If it stops early, it says how to run it again so that no line is stored twice. To be safe from a kill too, choose the id yourself. An id stands for one input: its line 5 must always be the same, and an input that differs or is shorter is refused. The input may grow. Only a run from line 1 can compare all the lines that it leaves out, so one with --from fails if it would leave out any that it cannot compare. An inbox never forgets an id that you chose, and so takes a limited number of them.

Examples:

    echo '{"at": "dock 4"}' | driftproof publish arrivals --subject parcel-17
    cat truck-9.log | driftproof publish arrivals --subject truck-9 --producer truck-9.log`
}

func (c publishCmd) Run(a *app) error {
	options := driftproof.ProducerOptions{First: c.From}
	if c.Producer != nil {
		if options.ID = *c.Producer; options.ID == "" {
			return misuse(errors.New("--producer is empty: is a variable not set?"))
		}
	} else if c.From != 0 {
		return misuse(errors.New("--from needs --producer"))
	}
	return a.withClient(func(client *driftproof.Client) error {
		var producer *driftproof.Producer
		if err := a.within(func(ctx context.Context) (err error) {
			producer, err = client.NewProducer(ctx, c.Inbox, options)
			return err
		}); err != nil {
			return err
		}
		first := producer.Next()
		end, err := c.publishLines(a, producer)
		return c.report(a, client, producer, first, end, err)
	})
}

// report counts only the lines that the inbox still has, and that this run has stored or compared.
func (c publishCmd) report(a *app, client *driftproof.Client, producer *driftproof.Producer, first, end uint64, failure error) error {
	ctx, cancel := clock.WithTimeout(context.Background(), a.clock, a.connection.Timeout) // also after an interrupt
	defer cancel()
	latest, err := client.NewProducer(ctx, c.Inbox, driftproof.ProducerOptions{ID: producer.ID(), Resume: true})
	// Only a run from line 1 can go over the lines that are stored.
	again := func(from uint64) string {
		if first == 1 || from <= first {
			return fmt.Sprintf("give the same input again with --producer %q --from %d", producer.ID(), first)
		}
		return fmt.Sprintf("give the same input without its first %d lines, with --producer %q --from %d", from-first, producer.ID(), from)
	}
	switch uncompared := producer.Uncompared(); {
	case errors.Is(err, driftproof.ErrInvalid), errors.Is(err, driftproof.ErrNotFound):
		return fmt.Errorf("%w\nA recovery has lost all the lines, or the inbox was deleted. Give the same input again, as in its first run", err)
	case err == nil && latest.Next() < end:
		return fmt.Errorf("a recovery has lost this producer's lines from %d on, or the inbox was deleted: %s", latest.Next(), again(latest.Next()))
	case err != nil && ctx.Err() == nil && !errors.Is(err, driftproof.ErrForgotten) && end > first:
		return fmt.Errorf("%w\nThe first %d lines were confirmed, but a recovery or a restore may have lost them. To be sure, %s", cmp.Or(failure, err), end-first, again(first))
	case errors.Is(failure, driftproof.ErrConflict) && uncompared > 0:
		return fmt.Errorf("%w\n%s: %d. If this is another input, give it a new --producer", failure, leftOut, uncompared)
	case errors.Is(failure, driftproof.ErrConflict) && first > 1 && err == nil && latest.Next() > end: // as after a run that ended in an outage
		return fmt.Errorf("%w\nOnly if you are sure that the lines below %d are the ones that were published, %s", failure, latest.Next(), again(latest.Next()))
	case errors.Is(failure, driftproof.ErrConflict):
		return fmt.Errorf("%w\nIf a recovery has lost lines, %s", failure, again(end))
	case errors.Is(failure, driftproof.ErrForgotten):
		return fmt.Errorf("%w\nLines published: the first %d, and maybe some more", failure, end-first)
	case failure != nil:
		return fmt.Errorf("%w\nLines published: at least the first %d. To go on, %s", failure, end-first, again(end))
	}
	a.out.printf("Lines published: %d\n", end-first) // all were confirmed, so an outage since then changes nothing
	return nil
}

const leftOut = "Lines that cannot be compared, and were left out since the inbox has their numbers"

// publishLines waits for the outcome of all that it sent, and returns one past the last number that is stored.
func (c publishCmd) publishLines(a *app, producer *driftproof.Producer) (uint64, error) {
	err := sendLines(a.ctx, c.input(), nil, func(lines [][]byte) error { return producer.Send(a.ctx, c.Subject.messages(lines)...) })
	end, flushErr := producer.Flush(a.ctx)
	if a.ctx.Err() != nil {
		waiting, cancel := clock.WithTimeout(context.Background(), a.clock, a.connection.Timeout)
		defer cancel()
		err = errInterrupted
		end, flushErr = producer.Flush(waiting)
	}
	if producer.Uncompared() > 0 && err != nil { // which is why the input has ended so soon
		return end, errors.Join(err, flushErr)
	}
	return end, cmp.Or(flushErr, err) // the first is about earlier lines
}
