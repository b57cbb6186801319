package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// about returns the payloads of a subject's events in each stream, as the feed has them. Reads must agree.
func about(t *testing.T, client *driftproof.Client, prefix, subject string) map[string][]string {
	t.Helper()
	found := map[string][]string{}
	for page, err := range client.Feed(deadline(t), driftproof.FeedOptions{Prefix: prefix, Subject: subject}) {
		check(t, err)
		for _, e := range page.Events {
			found[e.Shard] = append(found[e.Shard], fmt.Sprintf("%s=%.8s", e.Subject, e.Data))
		}
	}
	for shard, fed := range found {
		var read []string
		for e, err := range client.Read(deadline(t), shard, driftproof.ReadOptions{Subject: subject}) {
			check(t, err)
			read = append(read, fmt.Sprintf("%s=%.8s", e.Subject, e.Data))
		}
		if !slices.Equal(read, fed) {
			t.Errorf("about %q in %s, a read gives %q and the feed %q", subject, shard, read, fed)
		}
	}
	return found
}

func (c cluster) post(call, body string, wanted ...string) string {
	c.t.Helper()
	_, text := c.http(c.Servers[0], "POST /driftproof.v1.Driftproof/"+call, body)
	check(c.t, contains(strings.ReplaceAll(text, `": `, `":`), wanted...))
	return text
}

func TestSubjectsAreKeptByEverySetAndByABackup(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1, StorageSets: 1})
	c.addSet(c.Storage)
	client := c.client()
	check(t, client.Admin().PutPool(deadline(t), driftproof.Pool{Name: "scans", Shards: 2, Partitions: 2, StartPaused: true}))
	for i, set := range []string{"0", "1"} {
		c.set("drain", set)
		block, err := client.AcquireBlock(deadline(t), "scans", i)
		check(t, err)
		check(t, block.Append([]byte("c"), driftproof.Item{Shard: i, Subject: "p1", Data: []byte("7 in")}, driftproof.Item{Shard: i, Data: []byte("p17")}))
		for range 5 { // more than one page passes over
			check(t, block.Append([]byte("c"), driftproof.Item{Shard: i, Subject: "big", Data: []byte(strings.Repeat("x", 1<<20))}))
		}
		check(t, block.Append([]byte("c"), driftproof.Item{Shard: i, Subject: "p17", Data: []byte("out")}, driftproof.Item{Shard: i, Subject: "p1"}))
		check(t, block.Release(deadline(t)))
		c.set("resume", set)
	}
	verify := func(client *driftproof.Client) {
		for subject, want := range map[string]string{"p17": "[p17=out]", "p1": "[p1=7 in p1=]", "p": "[]",
			"": "[p1=7 in =p17 " + strings.Repeat("big=xxxxxxxx ", 5) + "p17=out p1=]"} {
			if got := about(t, client, "scans", subject); fmt.Sprint(got["scans/0"]) != want || fmt.Sprint(got["scans/1"]) != want {
				t.Errorf("about %q there is %v, and each shard should have %s", subject, got, want)
			}
		}
	}
	verify(client)
	file := c.backup()
	succeeds(t, c.command("verify"))
	verify(restore(t, file, freePort(t), nil).client())
}

func TestSubjectsOverHTTPAndOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	opened := c.post("OpenSession", `{"leaseMs": 3600000}`)
	session := opened[1 : strings.Index(opened, "}")+1]
	c.post("Acquire", `{`+session+`, "counter": 1, "shards": ["dock"]}`, "KIND_GRANTED")
	for _, try := range []struct{ rest, want string }{
		{`"events": ["aW4=", "aW4="], "subjects": ["p1"]`, "1 subjects for 2 events"},
		{`"events": ["aW4="], "subjects": ["p1\n"]`, "invisible character"},
		{`"events": ["aW4="], "subjects": ["p1"]`, `"next":"2"`},
		{`"events": ["aW4="], "subjects": ["p1"]`, `"next":"2"`},
		{`"events": ["aW4="], "subjects": ["p2"]`, "belongs to another batch"},
		{`"events": ["cDFpbg=="]`, "belongs to another batch"}, // "p1in"
	} {
		c.post("Append", `{`+session+`, "shardId": 0, "token": 1, "seq": 1, `+try.rest+`}`, try.want)
	}
	c.post("Read", `{"shard": "dock", "subject": "p1"}`, `"subject":"p1"`, `"data":"aW4="`)

	position := t.TempDir() + "/position"
	check(t, contains(succeeds(t, c.command("feed", "--subject", "p1", "--json")), `"subject":"p1","data":"in"`))
	printed := strings.Fields(succeeds(t, c.command("feed", "--subject", "p1", "--print-positions")))
	check(t, os.WriteFile(position, []byte(printed[len(printed)-1]), 0o600))
	fails(t, c.command("feed", "--print-positions", "--position-file", position), "another subject")
	fails(t, c.command("read", "dock", "--subject", ""), "cannot be empty")
	fails(t, c.command("read", "dock", "--subject", "p1", "--last", "1"), "cannot start at the last N")
	fails(t, c.command("append", "bay", "--subject", strings.Repeat("s", 256)), "at most 255 bytes")

	add := func(subject, line string) {
		cmd := c.command("append", "bay", "--complete", "--subject", subject)
		cmd.Stdin = strings.NewReader(line)
		succeeds(t, cmd)
	}
	add("p1", "first")
	for e, err := range c.client().Read(deadline(t), "bay", driftproof.ReadOptions{Subject: "p1", Follow: true}) {
		if check(t, err); e.Seq == 1 {
			add("p2", "other")
			add("p1", "second")
		} else if string(e.Data) != "second" {
			t.Fatalf("a reader that follows p1 got %+v", e)
		} else {
			break
		}
	}
}
