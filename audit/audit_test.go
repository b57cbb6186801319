//go:build linux

package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestShortAudit audits a real cluster, and then shows on that record that the checker can fail.
func TestShortAudit(t *testing.T) {
	dir := t.TempDir()
	program := filepath.Join(dir, "audit")
	if output, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	output, err := exec.Command(program, "run", "--seed=1", "--for=8s", "--rate=50", "--only=amnesia,replace,partition,replace-store",
		"--sets=1", "--flood=0", "--backups=1", "--dir", dir).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Logf("%s", output)

	entries, err := load(dir)
	if err != nil {
		t.Fatal(err)
	}
	victim := entries[slices.IndexFunc(entries, func(e entry) bool { return e.Outcome == stored && e.Seq > 0 })].Batch
	for i := range entries {
		entries[i].Spans = slices.DeleteFunc(entries[i].Spans, func(s span) bool { return s.Batch == victim })
	}
	if len(check(entries, 0).failures["durable"]) != 1 {
		t.Errorf("the loss of %s went unnoticed", victim)
	}
}

// story is a sound record, in which a shard passes from a to b. Entry n is at n seconds.
type story map[string]*entry

func newStory() story {
	shard, steady := poolShard(0), steadyPrefix+"s"
	stream := func() []span { return []span{{1, 2, 1, 0, "a1"}, {3, 1, 1, 0, "a2"}, {4, 2, 2, 0, "b1"}} }
	s := story{}
	add := func(name string, e entry) {
		e.Who, _, _ = strings.Cut(name, " ")
		e.Who += "@1"
		e.At = seconds(len(s) + 1)
		if e.Kind == kindHeld || e.Kind == kindRead || e.Kind == kindDescribe {
			e.Began = e.At - 1
		}
		s[name] = &e
	}
	add("a grant", entry{Kind: kindGrant, Shard: shard, Token: 1, Seq: 1})
	add("a send 1", entry{Kind: kindSend, Shard: shard, Token: 1, Seq: 1, Batch: "a1", Count: 2, Cursor: "2"})
	add("a result 1", entry{Kind: kindResult, Batch: "a1", Outcome: stored, Seq: 1})
	add("a held", entry{Kind: kindHeld, Shard: shard, Token: 1})
	add("a send 2", entry{Kind: kindSend, Shard: shard, Token: 1, Seq: 3, Batch: "a2", Count: 1, Cursor: "3"})
	add("op revoke", entry{Kind: kindRevoke, Shard: shard, Token: 1})
	add("a send 3", entry{Kind: kindSend, Shard: shard, Token: 1, Seq: 4, Batch: "a3", Count: 1, Cursor: "4"})
	add("b grant", entry{Kind: kindGrant, Shard: shard, Token: 2, Seq: 4, Cursor: "3"})
	add("a result 2", entry{Kind: kindResult, Batch: "a2", Outcome: stored, Seq: 3})
	add("a result 3", entry{Kind: kindResult, Batch: "a3", Outcome: notStored})
	add("a stop", entry{Kind: kindStop})
	add("b send", entry{Kind: kindSend, Shard: shard, Token: 2, Seq: 4, Batch: "b1", Count: 2, Cursor: "5"})
	add("b result", entry{Kind: kindResult, Batch: "b1", Outcome: stored, Seq: 4})
	add("r describe", entry{Kind: kindDescribe, Shard: shard, Token: 2, Seq: 6, Cursor: "5"})
	add("r read", entry{Kind: kindRead, Pass: "read", Shard: shard, Spans: stream()[1:], Complete: true})
	add("r page 1", entry{Kind: kindRead, Pass: "feed", Shard: shard, Seq: 1, Spans: stream()[:1]})
	add("r page 2", entry{Kind: kindRead, Pass: "feed", Shard: shard, Seq: 1, Spans: stream()[1:]})
	add("r caught up", entry{Kind: kindRead, Pass: "feed", Complete: true})
	add("r final", entry{Kind: kindRead, Pass: "final", Shard: shard, Seq: 1, Spans: stream(), Complete: true, Final: true})
	add("s grant", entry{Kind: kindGrant, Shard: steady, Token: 1, Seq: 1})
	add("r ready", entry{Kind: kindReady, Began: seconds(16), Shard: shard, Seq: 4})
	add("k aged", entry{Kind: kindAged, Began: seconds(17)})
	add("k crowded", entry{Kind: kindCrowded, Count: keptEvents})
	add("op members", entry{Kind: kindMembers, Members: []int{1, 4, 3}})
	add("op listed", entry{Kind: kindListed, Members: []int{1, 3, 4}})
	add("op backup", entry{Kind: kindBackup, Note: "x", Began: seconds(10)})
	add("n grant", entry{Kind: kindGrant, Backup: "x", Shard: shard, Token: 9, Seq: 4, Cursor: "3"})
	add("n send", entry{Kind: kindSend, Backup: "x", Shard: shard, Token: 9, Seq: 4, Batch: "n1", Count: 1, Cursor: "4"})
	add("n result", entry{Kind: kindResult, Backup: "x", Batch: "n1", Outcome: stored, Seq: 4})
	add("n final", entry{Kind: kindRead, Backup: "x", Pass: "new", Shard: shard, Seq: 1, Spans: append(stream()[:2], span{4, 1, 9, 0, "n1"}), Complete: true, Final: true})
	s.addBlocksAndGroup()
	return s
}

// addBlocksAndGroup has a block and a share pass from one holder to the next, after all else.
func (s story) addBlocksAndGroup() {
	add := func(name string, e entry) {
		e.Who, e.At = "x@1", seconds(len(s)+1)
		s[name] = &e
	}
	block := blockName(0)
	add("x grant", entry{Kind: kindGrant, Shard: block, Token: 1})
	for i, part := range []string{"p1", "p2", "p3"} {
		add(part, entry{Kind: kindSend, Shard: blockShard(i % 2), Token: 1, Batch: part, Whole: []string{"w1", "w1", "w2"}[i], Count: 1})
		add(part+" result", entry{Kind: kindResult, Batch: part, Outcome: stored})
	}
	for i, whole := range []string{"w1", "w2", "save"} {
		add(whole, entry{Kind: kindBatch, Shard: block, Token: 1, Batch: whole, Seq: uint64(i + 1)})
		add(whole+" result", entry{Kind: kindResult, Batch: whole, Outcome: stored})
	}
	add("y grant", entry{Kind: kindGrant, Shard: block, Token: 2, Cursor: "3 save"})
	add("x final 0", entry{Kind: kindRead, Pass: "x", Shard: blockShard(0), Spans: []span{{1, 1, 1, 0, "p1"}, {2, 1, 1, 0, "p3"}}, Final: true})
	add("x final 1", entry{Kind: kindRead, Pass: "x", Shard: blockShard(1), Spans: []span{{1, 1, 1, 0, "p2"}}, Final: true})

	stream := s["r final"].Spans
	add("page 1", entry{Kind: kindRead, Pass: "c1", Share: "0", Token: 1, Count: 1, Shard: poolShard(0), Spans: stream[:1]})
	add("page 2", entry{Kind: kindRead, Pass: "c1", Share: "0", Token: 1, Count: 2, Shard: poolShard(0), Spans: stream[1:2]})
	add("page 3", entry{Kind: kindRead, Pass: "c2", Share: "0", Token: 2, Count: 1, Shard: poolShard(0), Spans: stream[1:]})
	add("consumed", entry{Kind: kindConsumed})
}

func seconds(n int) int64 { return int64(n) * int64(time.Second) }

func (s story) check(skew time.Duration) *verdict {
	var entries []entry
	for _, e := range s {
		entries = append(entries, *e)
	}
	slices.SortFunc(entries, func(a, b entry) int { return int(a.At/1e6 - b.At/1e6) })
	return check(entries, skew)
}

func TestDoctoredRecords(t *testing.T) {
	staleHold := func(s story) { s["a held"].Began, s["a held"].At = seconds(9), seconds(9) }
	giveUp := func(s story) {
		s["a result 2"].Outcome, s["a gave up"] = unknown, &entry{Kind: kindGaveUp, Who: "a@1", Began: seconds(8), At: seconds(10), Lease: 2 * time.Second}
	}
	// The group has saved its first page before the backup, and has the second in hand. The restored one begins with the given span.
	restoredGroup := func(first span) func(story) {
		return func(s story) {
			s["page 1"].At, s["page 2"].At = seconds(8), seconds(9)
			s["n page"] = &entry{Kind: kindRead, Backup: "x", At: seconds(99), Pass: "c3", Share: "0", Token: 9, Count: 1, Shard: poolShard(0), Spans: []span{first}}
		}
	}
	wild := func(who string, from, to int) func(story) {
		return func(s story) {
			staleHold(s)
			s["wild"] = &entry{Kind: kindWild, Note: who, Began: seconds(from), At: seconds(to)}
		}
	}
	// A vouch at the given second ends the steady worker's lease, which it gets again 10 s later.
	vouch := func(at int, then func(story)) func(story) {
		return func(s story) {
			shard := s["s grant"].Shard
			s["vouch"] = &entry{Kind: kindVouch, Began: seconds(at), At: seconds(at + 1), Lease: longestLease}
			s["lost"] = &entry{Kind: kindLost, Shard: shard, Token: 1, At: seconds(at + 2)}
			s["again"] = &entry{Kind: kindGrant, Shard: shard, Token: 2, Began: seconds(at + 2), At: seconds(at + 10)}
			s["upset"] = &entry{Kind: kindUpset, Check: "seek", Began: seconds(at - 1), At: seconds(at + 2)}
			then(s)
		}
	}
	for _, c := range []struct {
		name, fails string
		doctor      func(s story)
	}{
		{"sound", "", func(story) {}},
		{"confirmed append lost", "durable", func(s story) { s["r final"].Spans = s["r final"].Spans[:2] }},
		{"wrong number confirmed", "durable", func(s story) { s["b result"].Seq = 3 }},
		{"no final read", "durable", func(s story) { delete(s, "r final") }},
		{"stream starts late", "gapless", func(s story) { s["r final"].Spans = s["r final"].Spans[1:] }},
		{"feed skips", "gapless", func(s story) { s["r page 2"].Spans = s["r page 2"].Spans[1:] }},
		{"feed repeats", "gapless", func(s story) { s["r page 2"].Spans = s["r final"].Spans }},
		{"stored twice", "once", func(s story) { s["r final"].Spans = append(s["r final"].Spans, span{6, 2, 2, 0, "b1"}) }},
		{"half a batch", "atomic", func(s story) { s["b send"].Count = 3 }},
		{"event from nowhere", "genuine", func(s story) { delete(s, "b send") }},
		{"wrong token stored", "genuine", func(s story) { s["b send"].Token = 3 }},
		{"one byte changed", "same-order", func(s story) {
			data := payload("a2", 0)
			data[50]++
			s["r read"].Spans[0] = extend(nil, 3, 1, data)[0]
		}},
		{"uncommitted event read", "same-order", func(s story) { s["r read"].Spans[1] = span{4, 1, 1, 0, "a3"} }},
		{"stale read", "fresh", func(s story) { s["r read"].Spans = s["r read"].Spans[:1] }},
		{"empty read", "fresh", func(s story) { s["r read"].Spans = nil }},
		{"stale feed", "fresh", func(s story) { delete(s, "r page 2") }},
		{"stale description", "fresh", func(s story) { s["r describe"].Seq = 4 }},
		{"write behind the next holder's", "fence", func(s story) { s["r final"].Spans = append(s["r final"].Spans, span{6, 1, 1, 0, "a3"}) }},
		{"write after the next grant", "fence", func(s story) { s["b grant"].Seq = 3 }},
		{"token given twice", "tokens", func(s story) { s["b grant"].Token = 1 }},
		{"token goes down", "tokens", func(s story) { s["r describe"].Token = 1 }},
		{"lower token granted", "tokens", func(s story) { s["a grant"].Token, s["b grant"].Began = 7, seconds(2) }},
		{"write after a revoke", "revoke", func(s story) { s["op revoke"].At = seconds(4) }},
		{"two holders", "held", staleHold},
		{"two holders, the old one's clock wild", "", wild("a", 5, 8)},
		{"two holders, a server's clock wild", "", wild("server-1", 5, 8)},
		{"two holders, a bystander's clock wild", "held", wild("c", 5, 8)},
		{"two holders, long after a wild clock", "held", wild("a", 1, 2)},
		{"stored, but told otherwise", "not-stored", func(s story) { s["a result 2"].Outcome = notStored }},
		{"outcome unknown", "answered", func(s story) { s["a result 2"].Outcome = unknown }},
		{"outcome unknown to a worker that is ending", "", giveUp},
		{"outcome unknown to a worker that ends in calm", "answered", func(s story) { giveUp(s); s["calm"] = &entry{Kind: kindCalm} }},
		{"a worker gives up at once", "answered", func(s story) { giveUp(s); s["a gave up"].At = seconds(8) }},
		{"never told", "answered", func(s story) { delete(s, "a result 2") }},
		{"killed before it was told", "", func(s story) { delete(s, "a result 2"); delete(s, "a stop") }},
		{"old cursor handed on", "cursor", func(s story) { s["b grant"].Cursor = "2" }},
		{"source item skipped", "cursor", func(s story) { s["b send"].Cursor = "6" }},
		{"healthy lease lost", "steady", vouch(90, func(s story) { delete(s, "vouch") })},
		{"a vouch ends a lease", "", vouch(90, func(story) {})},
		{"lease lost before a vouch", "steady", vouch(90, func(s story) { s["lost"].At = seconds(89) })},
		{"lease lost again after a vouch", "steady", vouch(90, func(s story) {
			s["lost again"] = &entry{Kind: kindLost, Shard: s["lost"].Shard, Token: 2, At: seconds(101)}
			s["third"] = &entry{Kind: kindGrant, Shard: s["lost"].Shard, Token: 3, At: seconds(102)}
		})},
		{"a lease outlasts a vouch", "steady", vouch(90, func(s story) { delete(s, "lost") })},
		{"no lease after a vouch", "steady", vouch(90, func(s story) { delete(s, "again") })},
		{"work upset long after a vouch", "seek", vouch(90, func(s story) { s["upset"].Began = seconds(91) })},
		{"a grant too soon after a vouch", "vouch", vouch(90, func(s story) { s["again"].At = seconds(99) })},
		{"an earlier lease writes after a vouch", "vouch", vouch(90, func(s story) { s["b send"].At = seconds(91) })},
		{"an earlier block writes after a vouch", "vouch", vouch(90, func(s story) { s["p3"].At = seconds(91) })},
		{"stuck after the faults", "progress", func(s story) { s["calm"] = &entry{Kind: kindCalm, At: seconds(30)} }},
		{"removed server is back", "members", func(s story) { s["op listed"].Members = []int{1, 2, 3, 4} }},
		{"backup lacks a confirmed append", "backup", func(s story) { s["op backup"].Began = seconds(14) }},
		{"backup holds a refused append", "backup", func(s story) { s["n final"].Spans[2] = span{4, 1, 1, 0, "a3"} }},
		{"backup holds an event from nowhere", "genuine", func(s story) { s["n final"].Spans[1].Batch = "z1" }},
		{"backup is of two instants", "backup", func(s story) {
			s["op backup"].Began = seconds(1)
			s["s send"] = &entry{Kind: kindSend, Shard: s["s grant"].Shard, Batch: "s1", Count: 1, At: seconds(2)}
			s["s result"] = &entry{Kind: kindResult, Batch: "s1", Outcome: stored, Seq: 1, At: seconds(3)}
		}},
		{"backup never restored", "progress", func(s story) { s["op backup"].Note = "y" }},
		{"old token granted after a restore", "restore", func(s story) { s["n grant"].Token = 2 }},
		{"two restores grant one token", "restore", func(s story) { s["again"] = s["op backup"] }},
		{"cursor not restored", "cursor", func(s story) { s["n grant"].Cursor = "" }},
		{"ready, but far behind", "ready", func(s story) { s["r ready"].Seq = 3 }},
		{"young event deleted", "retention", func(s story) { s["k aged"].Began = seconds(18) }},
		{"event deleted that fits", "retention", func(s story) { s["k crowded"].Count-- }},
		{"part of a block's batch lost", "blocks", func(s story) { delete(s, "y grant"); s["x final 1"].Spans = nil }},
		{"a block's batches swapped", "blocks", func(s story) { s["x final 0"].Spans = []span{{1, 1, 1, 0, "p3"}, {2, 1, 1, 0, "p1"}} }},
		{"a block's cursor is behind its events", "blocks", func(s story) { s["y grant"].Cursor = "2 save" }},
		{"a confirmed save is lost", "blocks", func(s story) { s["y grant"].Cursor = "3 w2" }},
		{"a refused save is kept", "blocks", func(s story) { s["save result"].Outcome = notStored }},
		{"a consumer skips events", "group", func(s story) { delete(s, "page 2"); s["page 3"].Spans = s["page 3"].Spans[1:] }},
		{"a consumer repeats a saved page", "group", func(s story) { s["page 3"].Spans = s["r final"].Spans }},
		{"a restored group goes on", "", restoredGroup(span{3, 1, 1, 0, "a2"})},
		{"a restored group repeats a saved page", "group", restoredGroup(span{1, 2, 1, 0, "a1"})},
		{"a restored group skips events", "group", restoredGroup(span{5, 1, 9, 0, "n2"})},
		{"a stream changes its share", "group", func(s story) { s["page 3"].Share = "1" }},
		{"a group catches up too soon", "group", func(s story) { delete(s, "page 3") }},
		{"empty record", "progress", func(s story) { clear(s) }},
		{"failed probe", "keys", func(s story) { s["probe"] = &entry{Kind: kindProbe, Check: "keys", Note: "let in"} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.doctor(s)
			if failures := s.check(0).failures; c.fails == "" && len(failures) > 0 || c.fails != "" && failures[c.fails] == nil {
				t.Errorf("want %q to fail, got %q", c.fails, failures)
			}
		})
	}

	s := newStory()
	staleHold(s)
	if s.check(900 * time.Millisecond).failures["held"] == nil || s.check(1100 * time.Millisecond).failures["held"] != nil {
		t.Error("an overlap of 1 s must count exactly if the skew is less")
	}
}
