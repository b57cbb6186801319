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
