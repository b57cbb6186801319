package controller

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The leader reads the events from before version 4 once, a page at a time, and commits a summary of their time labels.
// A search for a time then need not read them. The next leader goes on from the last commit.

const (
	// A run yields events by stream, so labels are gathered in at most so many buckets of adjacent log indexes.
	labelBuckets = 1 << 20
	// After each page the survey rests for as long as that took, within these bounds, and after a failure for surveyRetry.
	leastSurveyRest, longestSurveyRest, surveyRetry = time.Millisecond, time.Second, 5 * time.Second
	surveyCommitEvery                               = 5 * time.Second
	surveyPageBytes                                 = 4 << 20
)

// labelSurvey reads the log above start, through end.
type labelSurvey struct {
	start, end, width uint64
	buckets           []labelRange
	places            []*pb.FeedPlace // by set
}

// labelRange is empty while lowest is above highest.
type labelRange struct{ lowest, highest int64 }

func newLabelSurvey(start, end uint64) *labelSurvey {
	width := (end-start-1)/labelBuckets + 1
	return &labelSurvey{start: start, end: end, width: width, buckets: slices.Repeat([]labelRange{{lowest: math.MaxInt64}}, int((end-start-1)/width+1))}
}

// surveyLabels returns once no labels are left to read, or this server does not lead.
func (c *Controller) surveyLabels() {
	s := c.server.Raft()
	var survey *labelSurvey
	for committed := c.cfg.Clock.Now(); s.Leading && c.ctx.Err() == nil; {
		var after, end uint64
		var sources []query.Source
		var added []uint64
		if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
			if after, end = m.Unsurveyed(); after < end {
				sources = query.AllSources(m)
			}
			for _, src := range sources {
				added = append(added, m.Added(src.Set))
			}
			return nil
		}); err != nil || after >= end {
			return
		}
		if survey == nil { // a set that is added later has none of these events
			survey = newLabelSurvey(after, end)
			for _, index := range added {
				survey.places = append(survey.places, &pb.FeedPlace{After: max(after, index)})
			}
		}
		began := c.cfg.Clock.Now()
		err := survey.readPage(s.Ctx, c.Nodes, sources)
		now := c.cfg.Clock.Now()
		if through := survey.complete(); through > after && (through == end || now.Sub(committed) >= surveyCommitEvery) {
			committed = now
			err = cmp.Or(c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_LabelSurvey{LabelSurvey: survey.summary(after, through)}}), err)
			if through == end && err == nil {
				c.cfg.Logger.Info("the time labels from before the upgrade have been read, so reads from a time no longer scan those events")
			}
		}
		rest := min(max(now.Sub(began), leastSurveyRest), longestSurveyRest)
		if err != nil {
			rest = surveyRetry
		}
		if clock.Sleep(s.Ctx, c.cfg.Clock, rest) != nil {
			return
		}
	}
}

// furthestBehind returns the set that has come least far.
func (v *labelSurvey) furthestBehind() (set int) {
	for i, at := range v.places {
		if at.GetAfter() < v.places[set].GetAfter() {
			set = i
		}
	}
	return set
}

func (v *labelSurvey) readPage(ctx context.Context, nodes *Nodes, sources []query.Source) error {
	set := v.furthestBehind()
	src, from := sources[set], v.places[set]
	if from.GetAfter() >= min(src.At.Index, v.end) {
		v.places[set] = &pb.FeedPlace{After: v.end}
		return nil
	}
	src.Together = true // one node reads ahead in an archived run
	return nodes.Ask(ctx, src, false, func(h storage.History) error {
		next, err := h.Page(ctx, src.At, storage.PageQuery{From: from, Goal: v.end, Bytes: surveyPageBytes}, v)
		if err == nil {
			v.places[set] = next
		}
		return err
	})
}

// complete returns the end of the last bucket that every set has passed.
func (v *labelSurvey) complete() uint64 {
	at := v.places[v.furthestBehind()].GetAfter()
	if at >= v.end {
		return v.end
	}
	return at - (at-v.start)%v.width
}

// summary describes the buckets between two of their bounds.
func (v *labelSurvey) summary(after, through uint64) *pb.LabelSurvey {
	var all state.Stretches
	for at := after; at < through; at += v.width {
		if b := v.buckets[(at-v.start)/v.width]; b.lowest <= b.highest {
			all.Add(state.Stretch{Through: min(at+v.width, through), Lowest: b.lowest, Highest: b.highest, Disorder: b.highest - b.lowest})
		}
	}
	if len(all) == 0 {
		all.Add(state.Stretch{Lowest: math.MaxInt64}) // no label, so that it disturbs no other stretch's order
	}
	all[len(all)-1].Through = through
	return all.Survey(after)
}

// WantsOnlyLabels implements storage.LabelSink.
func (*labelSurvey) WantsOnlyLabels() {}

// Event implements storage.PageSink.
func (v *labelSurvey) Event(_ wire.ShardID, e storage.Event) {
	if v.start < e.Index && e.Index <= v.end {
		b, label := &v.buckets[(e.Index-v.start-1)/v.width], max(e.UnixMilli, 0)
		b.lowest, b.highest = min(b.lowest, label), max(b.highest, label)
	}
}

// Gone implements storage.PageSink.
func (*labelSurvey) Gone(wire.ShardID, wire.Seq, uint64) {}

// Stretch implements storage.PageSink.
func (*labelSurvey) Stretch(uint64, uint64, int64) {}
