package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/driftproof/driftproof"
)

type readCmd struct {
	Shard   string  `arg:"" help:"The shard's name."`
	From    *uint64 `xor:"start" placeholder:"N" help:"Start at this number, instead of at the first event that is kept."`
	Mark    string  `help:"With --from: the mark that --json gave with the event before. The read then fails if a recovery has lost events that you have had. The mark 'any' leaves out that check."`
	Last    *uint32 `xor:"start" placeholder:"N" help:"Start this many events before the end."`
	Since   string  `xor:"start" placeholder:"TIME" help:"Start at this time label: RFC 3339, or a duration ago such as 15m."`
	Subject subject `placeholder:"S" help:"Only the events with this subject. It does not go with --last."`
	Follow  bool    `short:"f" help:"Wait for new events."`
	// Stale is off for the reason that driftproof.ReadOptions gives.
	Stale bool `help:"Read what one server has, even with no quorum if the key is an outage key. Recent events may be missing."`
	format
}

func (readCmd) Help() string {
	return `Prints each payload and a line feed, including every event confirmed before the read began. A pipe or file gets the bytes unchanged; on a terminal, control characters are escaped.

With --json each line has seq, token, time, data, mark and any subject. If the payload is not UTF-8, data_base64 has its exact bytes.

If a recovery loses events that the command has printed, it fails, and says where to read again. To have the same check when you resume, give the last event's mark. Once the cluster has been recovered or restored, --from needs a mark if it lies past the point that the stream went back to.

Examples:

    driftproof read dock-4 --from 1000
    driftproof read dock-4 --last 10 --follow --json
    driftproof read dock-4 --subject parcel-17`
}

func (c readCmd) Run(a *app) error {
	options := driftproof.ReadOptions{Mark: c.Mark, Subject: string(c.Subject), Follow: c.Follow, Stale: c.Stale}
	if c.From != nil {
		options.From = driftproof.Seq(*c.From)
	}
	if c.Mark != "" && options.From == 0 {
		return misuse(errors.New("--mark needs --from, with the number after that of the mark's event"))
	}
	if c.Last != nil {
		options.Last, options.FromNow = int(*c.Last), *c.Last == 0
	}
	if c.Since != "" {
		var err error
		if options.Since, err = parseSince(c.Since, a.clock.Wall()); err != nil {
			return &exitError{exitUsage, err}
		}
	}
	err := a.withClient(func(client *driftproof.Client) error {
		printer := eventPrinter{out: a.out, format: c.format}
		err := each(a, c.Follow, func(ctx context.Context) iter.Seq2[driftproof.Event, error] {
			return client.Read(ctx, c.Shard, options)
		}, printer.print)
		if err == nil && !printer.printed && !c.Follow && !c.Stale {
			c.noteUnused(a, client)
		}
		return err
	})
	if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
		return fmt.Errorf("%w; read on with --from %d --mark any", err, trimmed.First)
	}
	return err
}

// noteUnused tells a mistyped name from a stream that has no events to show.
func (c readCmd) noteUnused(a *app, client *driftproof.Client) {
	_ = a.within(func(ctx context.Context) error { // the read has succeeded, whatever happens here
		info, err := client.Describe(ctx, c.Shard)
		if err == nil && info.Token == 0 && info.Pool == "" {
			notef("no shard named %q has ever been used", c.Shard)
		}
		return err
	})
}

func parseSince(text string, now time.Time) (time.Time, error) {
	return parseTime("--since", text, now)
}

func parseTime(flag, text string, now time.Time) (time.Time, error) {
	if ago, err := parseAge(text); err == nil {
		return now.Add(-ago), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%s takes a time such as 2030-01-31T08:00:00Z or a duration such as 15m, not %q", flag, text)
	}
	return t, nil
}

type eventView struct {
	Shard      string           `json:"shard,omitempty"`
	Seq        driftproof.Seq   `json:"seq"`
	Token      driftproof.Token `json:"token"`
	Time       string           `json:"time"`
	Subject    string           `json:"subject,omitempty"`
	Data       string           `json:"data"`
	DataBase64 []byte           `json:"data_base64,omitempty"`
	Mark       string           `json:"mark,omitempty"`
}

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

type eventPrinter struct {
	out *output
	format
	// labelled says that events of many streams are mixed, so each needs its shard and number.
	labelled bool
	printed  bool
	line     []byte
}

func (p *eventPrinter) print(e driftproof.Event) error {
	if p.printed = true; p.JSON {
		view := eventView{Seq: e.Seq, Token: e.Token, Time: e.Time.UTC().Format(timeLayout),
			Subject: e.Subject, Data: string(e.Data), DataBase64: binaryOnly(e.Data), Mark: e.Mark}
		if p.labelled {
			view.Shard = e.Shard
		}
		return p.out.json(view)
	}
	p.line = p.line[:0]
	if p.labelled {
		p.line = fmt.Appendf(p.line, "%s\t%d\t", e.Shard, e.Seq)
	}
	p.line = append(append(p.line, e.Data...), '\n')
	_, err := p.out.Write(p.line)
	return err
}
