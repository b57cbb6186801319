package nodesim

import (
	"errors"
	"strings"

	"github.com/driftproof/driftproof"
)

// In a run with subjects, most events are sent with their first few bytes as their subject. So each subject
// is in several streams, and an event takes as many bytes with one as without.
const longestSubject = 3

func (b *batch) subjectOf(n seq) string {
	if !b.hasSubjects {
		return ""
	}
	return string(b.events[n-b.first][:[...]int{1, 1, 0, 2, 1, 1, 2, 1, 0, 1, longestSubject}[n%11]])
}

// messages returns a batch as it is to be sent.
func (l *ledger) messages(b *batch) (messages []driftproof.Message) {
	l.with(b.call.Shard, func(*stream) { b.hasSubjects = l.w.setup.Subjects })
	for i, e := range b.events {
		subject := b.subjectOf(b.first + seq(i))
		messages = append(messages, driftproof.Message{Subject: subject, Data: e[len(subject):]})
	}
	return messages
}

// findSubject reads one subject in a stream or in the feed. It must get, in order, all of its events that were confirmed and are kept.
func (o operator) findSubject() {
	l, who, shard := o.w.ledger, o.p.host.name, pick(o.dice, allShards...)
	subject, inFeed := shard[:1+o.IntN(longestSubject)], o.chance(0.5)
	was, got, last := l.bounds(), map[string]map[seq]bool{}, map[string]seq{}
	note := func(e driftproof.Event) {
		if l.saw(who, e); e.Subject != subject || e.Seq <= last[e.Shard] {
			o.w.failf("%s asked for the subject %q, and after number %d of %s got %d, whose subject is %q", who, subject, last[e.Shard], e.Shard, e.Seq, e.Subject)
		}
		if last[e.Shard] = e.Seq; got[e.Shard] == nil {
			got[e.Shard] = map[seq]bool{}
		}
		got[e.Shard][e.Seq] = true
	}
	if inFeed {
		shard = pick(o.dice, "", shard[:strings.Index(shard, "/")+1])
		for page, err := range o.c.Feed(o.w.stormy, driftproof.FeedOptions{Prefix: shard, Subject: subject, SkipTrimmed: true}) {
			if !o.w.expect(o.w.stormy, err, "finding a subject in the feed") {
				return
			}
			for _, e := range page.Events {
				note(e)
			}
		}
	} else {
		for e, err := range o.c.Read(o.w.stormy, shard, driftproof.ReadOptions{Subject: subject}) {
			if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
				l.startsAt(who, shard, trimmed.First)
				return
			} else if !o.w.expect(o.w.stormy, err, "finding a subject in "+shard) {
				return
			}
			note(e)
		}
	}
	for _, name := range allShards {
		l.with(name, func(s *stream) {
			for n := s.deletable(); strings.HasPrefix(name, shard) && n < was[name].end; n++ {
				if b := s.stored[n]; b != nil && b.subjectOf(n) == subject && !got[name][n] {
					o.w.failf("promise 1: %s asked for the subject %q under %q, and did not get number %d of %s", who, subject, shard, n, name)
				}
			}
		})
	}
}
