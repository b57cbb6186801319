//go:build linux

package main

import "testing"

func TestDoctoredRecordsOfAnInbox(t *testing.T) {
	for _, c := range []struct {
		found []stretch
		fails string
	}{
		{[]stretch{{3, 35}}, ""},
		{[]stretch{{3, 19}}, "inbox-durable"},
		{[]stretch{{19, 35}}, "inbox-once"},
		{[]stretch{{3, 19}, {19, 35}}, "inbox-once"},
	} {
		failures := check([]entry{{Kind: kindPublished, Producer: "p", Seq: 36, At: seconds(1)},
			{Kind: kindFound, Seq: 3, Found: map[string][]stretch{"p": c.found}, Began: seconds(2), At: seconds(3)}}, 0).failures
		for _, name := range []string{"inbox-once", "inbox-durable"} {
			if (len(failures[name]) > 0) != (name == c.fails) {
				t.Errorf("for %v, the check %s says %q", c.found, name, failures[name])
			}
		}
	}
}

func TestDoctoredRecordsOfARelay(t *testing.T) {
	copied := func(numbers ...uint64) entry {
		e := entry{Kind: kindCopied, Shard: plainRelay + "/0", Seq: 4}
		for _, n := range numbers {
			e.Copied = join(e.Copied, n, 1)
		}
		return e
	}
	found := func(relay, producer string, n uint64) entry {
		return entry{Kind: kindFound, Shard: relay, Seq: 3, Found: map[string][]stretch{producer: {{n, n}}}, Began: seconds(2), At: seconds(3)}
	}
	for _, c := range []struct {
		name, fails string
		e           entry
	}{
		{"a whole copy", "", copied(1, 2, 3)},
		{"a copy skips", "relay", copied(1, 3)},
		{"a copy repeats", "relay", copied(1, 2, 2, 3)},
		{"a state counts an event twice", "relay", copied(1, 3, 4)},
		{"a copy starts late", "relay", copied(2, 3)},
		{"a copy ends early", "relay", copied(1, 2)},
		{"a publish is found", "", found(plainRelay, "p", 3)},
		{"a publish is not found", "inbox-durable", found(plainRelay, "q", 3)},
		{"it is not due in another relay", "", found(countedRelay, "q", 3)},
		{"a forged event is stored", "inbox-once", found(countedRelay, "forged", 0)},
	} {
		failures := check([]entry{{Kind: kindPublished, Shard: plainRelay, Producer: "p", Seq: 4, At: seconds(1)}, c.e}, 0).failures
		for _, name := range []string{"relay", "inbox-once", "inbox-durable"} {
			if (len(failures[name]) > 0) != (name == c.fails) {
				t.Errorf("%s: the check %s says %q", c.name, name, failures[name])
			}
		}
	}
}
