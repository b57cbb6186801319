package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sort"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

type appendCmd struct {
	leaseFlags
	Subject subject `placeholder:"S" help:"What the events are about, such as a parcel."`
	inputFlags
}

func (appendCmd) Help() string {
	return `Takes the lease at once, prints each event's number as it is confirmed, and releases the lease at the end of the input. It waits out failovers and outages. If the lease is lost, it says which lines were stored and exits with code 76.

A line feed ends an event, and every other byte is kept, a carriage return too. A blank line is an empty event. A last line without a line feed takes --complete, since its writer may not have finished it. A line over 1 MiB is an error, and nothing after it is appended.

Examples:

    echo '{"parcel": 17}' | driftproof append dock-4
    tail -F scans.log | driftproof append dock-4 --lease 30s`
}

func (c appendCmd) Run(a *app) error {
	// A closed pipe must not kill the process, which would leave the shard held.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	var confirmed atomic.Uint64 // one past the last confirmed number; results come in order
	progress := wake.NewBell()
	hooks := driftproof.Hooks{
		Appended: func(r driftproof.Result) {
			if r.Err == nil {
				confirmed.Store(uint64(r.Seq) + uint64(r.Count))
			}
			progress.Ring()
		},
		Suspended: func() { go notef("the cluster has not renewed the lease in time; waiting for it") },
	}
	return c.hold(a, hooks, func(client *driftproof.Client, lease *driftproof.Lease) error {
		ctx, stop := context.WithCancelCause(a.ctx)
		defer stop(nil)
		first := lease.Next()
		numbers := numberPrinter{out: a.out, next: first}
		type outcome struct {
			end driftproof.Seq
			err error
		}
		done := make(chan outcome)
		go func() {
			end, err := appendLines(ctx, a, lease, c.Subject, c.input())
			done <- outcome{end, err}
		}()
		for {
			select {
			case <-progress:
				if err := numbers.printUpTo(driftproof.Seq(confirmed.Load())); err != nil {
					stop(fmt.Errorf("printing the numbers: %w", err))
				}
			case o := <-done:
				end := max(o.end, first, driftproof.Seq(confirmed.Load()))
				_ = numbers.printUpTo(end) // the last flush reports a failure
				if o.err != nil && lease.Err() != nil {
					end, o.err = recount(a, client, lease, first, end, o.err)
				}
				return summarize(o.err, uint64(end-first))
			}
		}
	})
}

// appendLines appends until the input or the lease ends, and waits for the outcome of all that it sent.
func appendLines(ctx context.Context, a *app, lease *driftproof.Lease, about subject, input lineInput) (end driftproof.Seq, err error) {
	err = sendLines(ctx, input, lease.Done(), func(lines [][]byte) error { return lease.SendMessages(ctx, nil, about.messages(lines)...) })
	if errors.Is(err, errStopped) {
		err = lease.Err()
	}
	end, flushErr := lease.Flush(ctx)
	if ctx.Err() != nil {
		if err = context.Cause(ctx); a.ctx.Err() != nil {
			err = errInterrupted
		}
		waiting, cancel := clock.WithTimeout(context.Background(), a.clock, a.connection.Timeout)
		defer cancel()
		end, flushErr = lease.Flush(waiting)
	}
	if flushErr != nil { // it is about earlier lines than err
		return end, flushErr
	}
	return end, err
}

// recount returns where the lines of a lost lease end now, and adds to its failure. A recovery may have lost some that were confirmed.
func recount(a *app, client *driftproof.Client, lease *driftproof.Lease, first, confirmed driftproof.Seq, failure error) (driftproof.Seq, error) {
	end := confirmed
	err := a.within(func(ctx context.Context) (err error) {
		end = first + driftproof.Seq(sort.Search(int(confirmed-first), func(i int) bool {
			for e, failed := range client.Read(ctx, lease.Shard(), driftproof.ReadOptions{From: first + driftproof.Seq(i), Mark: epoch.AnyMark}) {
				if _, trimmed := errors.AsType[*driftproof.TrimmedError](failed); !trimmed {
					err = cmp.Or(err, failed)
				}
				return failed == nil && e.Token != lease.Token()
			}
			return true
		}))
		return err
	})
	switch {
	case err != nil:
		return confirmed, fmt.Errorf("%w\nThe stream cannot be read (%v), so the count below holds only if no recovery has lost lines", failure, err) //nolint:errorlint // the exit code is the failure's
	case end < confirmed:
		return end, fmt.Errorf("%w\nA recovery has lost the last %d lines that were confirmed, so ignore the numbers from %d on", failure, confirmed-end, end)
	}
	return end, failure
}

func summarize(err error, stored uint64) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, driftproof.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nLines stored: the first %d, and maybe some more. Check with `driftproof read --last` before you send the rest again", err, stored)
	}
	return fmt.Errorf("%w\nLines stored: the first %d, and no others", err, stored)
}

type numberPrinter struct {
	out  io.Writer
	next driftproof.Seq
	buf  []byte
}

func (p *numberPrinter) printUpTo(end driftproof.Seq) error {
	for p.next < end {
		for p.buf = p.buf[:0]; p.next < end && len(p.buf) < 32<<10; p.next++ {
			p.buf = append(strconv.AppendUint(p.buf, uint64(p.next), 10), '\n')
		}
		if _, err := p.out.Write(p.buf); err != nil {
			return err
		}
	}
	return nil
}
