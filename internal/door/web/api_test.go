package web_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPI(t *testing.T) {
	for _, secure := range []bool{false, true} {
		cluster := driftprooftest.New(t, driftprooftest.Options{Gateways: 1, Secure: secure})
		for _, grpc := range []bool{false, true} {
			for name, story := range map[string]func(apiClient, string){
				"sessions": apiSessions, "appends": apiAppends, "fencing": apiFencing, "pools": apiPools, "reads": apiReads, "sizes": apiSizes,
				"cursors": apiRepeatedCursors, "trims": apiFeedBehindATrim, "since": apiFromATimeToCome,
			} {
				t.Run(fmt.Sprintf("tls=%v/grpc=%v/%s", secure, grpc, name), func(t *testing.T) {
					story(apiDial(t, cluster, cluster.Gateways()[0], cluster.Config().Key, grpc), t.Name())
				})
			}
		}
	}
}

func apiSessions(c apiClient, shard string) {
	first := apiMust(c, c.OpenSession, &pb.OpenSessionRequest{LeaseMs: 600_000})
	apiEqual(c.t, "hold", first.GetHoldMs(), 540_000)
	session := first.GetSession()
	again := apiMust(c, c.OpenSession, &pb.OpenSessionRequest{Secret: session.GetSecret(), LeaseMs: 600_000})
	apiEqual(c.t, "a repeated open", again.GetSession().GetOpened(), session.GetOpened())
	apiEqual(c.t, "hold", apiMust(c, c.Renew, &pb.RenewRequest{Session: session, Number: 1}).GetHoldMs(), 540_000)

	apiRefused(c, pb.Code_CODE_OUT_OF_ORDER, c.Acquire, &pb.AcquireRequest{Session: session, Counter: 2, Shards: []string{shard}})
	for range 2 {
		update := apiMust(c, c.Acquire, &pb.AcquireRequest{Session: session, Counter: 1, Shards: []string{shard, ""}})
		apiEqual(c.t, "version", update.GetVersion(), 2)
	}
	c.change(session, 2, pb.Change_KIND_REFUSED)

	rival := c.open()
	apiMust(c, c.Acquire, &pb.AcquireRequest{Session: rival, Counter: 1, Shards: []string{shard}})
	c.change(rival, 1, pb.Change_KIND_BUSY)
	apiMust(c, c.Acquire, &pb.AcquireRequest{Session: rival, Counter: 2, Shards: []string{shard}, Wait: true})
	apiRefused(c, pb.Code_CODE_INVALID, c.CloseSession, &pb.CloseSessionRequest{Session: &pb.Session{Secret: session.GetSecret()}})
	apiMust(c, c.CloseSession, &pb.CloseSessionRequest{Session: session})
	apiEqual(c.t, "token", c.change(rival, 2, pb.Change_KIND_GRANTED).GetToken(), 2)
	apiRefused(c, pb.Code_CODE_SESSION_ENDED, c.Renew, &pb.RenewRequest{Session: session, Number: 2, Heard: 1})
	apiRefused(c, pb.Code_CODE_INVALID, c.OpenSession, &pb.OpenSessionRequest{LeaseMs: 999})
}

func apiAppends(c apiClient, shard string) {
	g := c.acquire(shard)
	for range 2 {
		apiEqual(c.t, "next", apiMust(c, c.Append, g.batch(1, "a", "b")).GetNext(), 3)
	}
	apiRefused(c, pb.Code_CODE_CONFLICT, c.Append, g.batch(1, "a", "other"))
	apiRefused(c, pb.Code_CODE_CONFLICT, c.Append, g.batch(2, "b", "c"))
	apiRefused(c, pb.Code_CODE_OUT_OF_ORDER, c.Append, g.batch(4, "d"))
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, g.batch(3))

	req := g.batch(3, "c")
	req.ShardId = nil
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, req)
	req = g.batch(3, "c")
	req.Cursor = []byte("offset 3")
	apiMust(c, c.Append, req)
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, g.batch(4, "no cursor"))

	apiMust(c, c.Release, &pb.ReleaseRequest{Session: g.session, Counter: 2, Leases: g.ref()})
	next := c.acquire(shard)
	apiEqual(c.t, "the next grant", fmt.Sprint(next.GetToken(), next.GetNext(), " ", string(next.GetCursor())), "2 4 offset 3")
	apiEqual(c.t, "the stream", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: shard}).GetEvents()), "a b c")
}

func apiFencing(c apiClient, shard string) {
	g := c.acquire(shard)
	settle := &pb.SettleRequest{Leases: g.ref()}
	apiMust(c, c.Append, g.batch(1, "a"))
	apiEqual(c.t, "ended", apiMust(c, c.Settle, settle).GetSettlements()[0].GetEnded(), false)
	apiRefused(c, pb.Code_CODE_FENCED, c.Append, apiGrant{c.open(), g.Change}.batch(2, "the token without its session"))

	apiMust(c, c.Revoke, &pb.RevokeRequest{Shard: shard, Token: g.GetToken()})
	c.change(g.session, 2, pb.Change_KIND_REVOKED)
	apiRefused(c, pb.Code_CODE_FENCED, c.Append, g.batch(1, "a"))
	apiRefused(c, pb.Code_CODE_FENCED, c.Append, g.batch(2, "late"))

	apiMust(c, c.Release, &pb.ReleaseRequest{Session: g.session, Counter: 2, Leases: g.ref()})
	apiMust(c, c.Append, c.acquire(shard).batch(2, "b"))
	settled := apiMust(c, c.Settle, settle).GetSettlements()[0]
	apiEqual(c.t, "the settlement", fmt.Sprint(settled.GetEnded(), settled.GetEnd()), "true 2")
	apiEqual(c.t, "token", apiMust(c, c.Describe, &pb.DescribeRequest{Shard: shard}).GetToken(), 2)
}

func apiPools(c apiClient, pool string) {
	apiMust(c, c.PutPool, &pb.PoolSpec{Name: pool, Shards: 2, RebalanceDelayMs: 1})
	first, second := c.open(), c.open()
	apiMust(c, c.JoinPool, &pb.JoinPoolRequest{Session: first, Counter: 1, Pool: pool})
	c.change(first, 2, pb.Change_KIND_GRANTED)
	apiMust(c, c.JoinPool, &pb.JoinPoolRequest{Session: second, Counter: 1, Pool: pool})
	recalled := apiGrant{first, c.change(first, 3, pb.Change_KIND_RECALLED)}
	apiMust(c, c.Append, recalled.batch(1, "the batch in hand"))
	apiMust(c, c.Release, &pb.ReleaseRequest{Session: first, Counter: 2, Leases: recalled.ref()})
	moved := c.change(second, 1, pb.Change_KIND_GRANTED)
	apiEqual(c.t, "the shard that moved", fmt.Sprint(moved.GetShard(), moved.GetNext()), fmt.Sprint(recalled.GetShard(), 2))
	apiEqual(c.t, "workers", apiMust(c, c.ListPools, &pb.ListPoolsRequest{Name: pool}).GetPools()[0].GetWorkers(), 2)
}

func apiReads(c apiClient, shard string) {
	g := c.acquire(shard)
	apiMust(c, c.Append, g.batch(1, "a", "b", "c"))
	apiEqual(c.t, "last", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: shard, Last: 2}).GetEvents()), "b c")
	page := apiMust(c, c.Read, &pb.ReadRequest{Shard: shard, From: 2, Limit: 1})
	apiEqual(c.t, "a page", fmt.Sprintln(apiText(page.GetEvents()), page.GetNext(), page.GetEnd()), "b 3 4\n")
	apiRefused(c, pb.Code_CODE_INVALID, c.Read, &pb.ReadRequest{Shard: shard, From: 1, Last: 1})

	pages := c.follow(&pb.ReadRequest{Shard: shard, Last: 1})
	apiEqual(c.t, "the first page", apiText(c.receive(pages)), "c")
	apiMust(c, c.Append, g.batch(4, "d"))
	apiEqual(c.t, "the next page", apiText(c.receive(pages)), "d")

	feed := &pb.FeedRequest{Prefix: shard}
	drain := func() string {
		var events []*pb.Event
		for caughtUp := false; !caughtUp; {
			page := apiMust(c, c.Feed, feed)
			for _, s := range page.GetStreams() {
				events = append(events, s.GetEvents()...)
			}
			feed.Position, caughtUp = page.GetPosition(), page.GetCaughtUp()
		}
		return apiText(events)
	}
	apiEqual(c.t, "the feed", drain(), "a b c d")
	apiMust(c, c.Append, g.batch(5, "e"))
	apiEqual(c.t, "the feed from its position", drain(), "e")
	apiRefused(c, pb.Code_CODE_INVALID, c.Feed, &pb.FeedRequest{Position: []byte("garbage")})

	apiMust(c, c.Trim, &pb.TrimRequest{Shard: shard, Before: 3})
	apiEqual(c.t, "first", apiRefused(c, pb.Code_CODE_TRIMMED, c.Read, &pb.ReadRequest{Shard: shard, From: 1}), 3)
	apiMust(c, c.PutRetention, &pb.RetentionRule{Name: shard, MaxBytes: 1 << 30})
	rules := apiMust(c, c.ListRetention, &pb.ListRetentionRequest{}).GetRules()
	apiEqual(c.t, "the rule is listed", slices.ContainsFunc(rules, func(r *pb.RetentionRule) bool { return r.GetName() == shard }), true)
	apiEqual(c.t, "first", apiMust(c, c.ListShards, &pb.ListShardsRequest{Prefix: shard}).GetShards()[0].GetFirst(), 3)
}

func (c apiClient) follow(req *pb.ReadRequest) *connect.ServerStreamForClient[pb.ReadResponse] {
	c.t.Helper()
	return apiMust(c, c.Follow, req)
}

func (c apiClient) receive(pages *connect.ServerStreamForClient[pb.ReadResponse]) []*pb.Event {
	c.t.Helper()
	for pages.Receive() {
		if events := pages.Msg().GetEvents(); len(events) > 0 {
			return events
		}
	}
	c.t.Fatalf("the follow ended: %v", pages.Err())
	return nil
}

func apiSizes(c apiClient, shard string) {
	g, large := c.acquire(shard), strings.Repeat("x", wire.MaxEventBytes)
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, g.batch(1, large+"x"))
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, g.batch(1, large, large, large, large, "x"))
	apiRefused(c, pb.Code_CODE_INVALID, c.Append, g.batch(1, make([]string, wire.MaxAppendEvents+1)...))
	apiRefused(c, pb.Code_CODE_INVALID, c.Read, &pb.ReadRequest{Shard: strings.Repeat("n", wire.MaxNameBytes+1)})
	if _, err := c.Append(c.ctx, g.batch(1, strings.Repeat(large, 8))); err == nil {
		c.t.Fatal("a request of 8 MiB was taken")
	}
	apiMust(c, c.Append, g.batch(1, large, large, large, large))
	apiMust(c, c.Append, g.batch(5, slices.Repeat([]string{large[:wire.MaxAppendBytes/wire.MaxAppendEvents]}, wire.MaxAppendEvents)...))
	apiEqual(c.t, "read back whole", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: shard}).GetEvents()) == large, true)
}

func TestAPIExplainsMistakes(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", false)
	c.acquire("first")
	const json = "application/json"
	for _, tc := range []struct {
		call, kind, body string
		status           int
		want             string
	}{
		{"Status", json, "", 200, "healthy"},
		{"Describe", json + "; charset=UTF-8", "\uFEFF" + `{"shard":"first"}`, 200, `"shardId":0`},
		{"Read", json, `{"shard":"s","wait_ms":1}`, 200, `"next":"1"`},
		{"Status", "application/x-www-form-urlencoded", "{}", 400, "curl --json"},
		{"status", json, "{}", 501, "OpenSession"},
		{"Follow", json, `{"shard":"s"}`, 400, "call Read"},
		{"Append", json, `{"curser":"YQ=="}`, 400, "cursor"},
		{"Append", json, `{"events":["` + strings.Repeat("plain text ", 1000) + `"]}`, 400, "base64"},
		{"Append", json, `{"seq":-1}`, 400, "invalid_argument"},
		{"Read", json, `{"shard":`, 400, "invalid_argument"},
		{"Read", json, "{\"shard\":\"\xff\"}", 400, "invalid_argument"},
		{"Renew", json, `{"number":1}`, 400, "OpenSession"},
	} {
		resp, err := c.http.Post(c.url+"/driftproof.v1.Driftproof/"+tc.call, tc.kind, strings.NewReader(tc.body))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if resp.StatusCode != tc.status || !strings.Contains(string(body), tc.want) || (tc.status != http.StatusOK && len(body) > 2000) {
			t.Errorf("%s %.40q: got %d %.300s, want %d with %q", tc.call, tc.body, resp.StatusCode, body, tc.status, tc.want)
		}
	}
}

func TestAPIKeys(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	admin := cluster.Client().Admin()
	for _, grpc := range []bool{false, true} {
		dial := func(role driftproof.Role) (apiClient, uint64) {
			key, secret, err := admin.CreateKey(t.Context(), driftproof.Key{Name: fmt.Sprint(role, grpc), Role: role, Prefix: "ours/"})
			if err != nil {
				t.Fatal(err)
			}
			return apiDial(t, cluster, cluster.Servers()[0], secret, grpc), key.ID
		}
		stranger := apiDial(t, cluster, cluster.Servers()[0], "wrong", grpc)
		apiRefused(stranger, pb.Code_CODE_UNAUTHENTICATED, stranger.Status, &pb.StatusRequest{})

		writer, _ := dial(driftproof.RoleWrite)
		reader, readerID := dial(driftproof.RoleRead)
		g := writer.acquire(fmt.Sprint("ours/", grpc))
		apiMust(writer, writer.Append, g.batch(1, "a"))
		apiRefused(writer, pb.Code_CODE_DENIED, writer.PutPool, &pb.PoolSpec{Name: "ours/pool", Shards: 1})
		apiRefused(reader, pb.Code_CODE_DENIED, reader.Append, g.batch(2, "b"))
		_, secret, err := admin.CreateKey(t.Context(), driftproof.Key{Name: "other", Role: driftproof.RoleWrite, Prefix: "theirs/"})
		if err != nil {
			t.Fatal(err)
		}
		other := apiDial(t, cluster, cluster.Servers()[0], secret, grpc)
		apiRefused(other, pb.Code_CODE_FENCED, other.Append, g.batch(2, "with the session's secret, but another key"))
		apiRefused(reader, pb.Code_CODE_DENIED, reader.Read, &pb.ReadRequest{Shard: "theirs"})

		pages := reader.follow(&pb.ReadRequest{Shard: g.GetShard()})
		reader.receive(pages)
		if err := admin.RevokeKey(t.Context(), readerID); err != nil {
			t.Fatal(err)
		}
		apiMust(writer, writer.Append, g.batch(2, "after the revoke"))
		if pages.Receive() || connect.CodeOf(pages.Err()) != connect.CodeUnauthenticated {
			t.Fatalf("a revoked key's follow got %v, %v", pages.Msg(), pages.Err())
		}
	}
}

// Writers on both protocols, and a follower of each, go on while the leader is stopped again and again.
func TestAPIThroughLeaderChanges(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Gateways: 1})
	const last = "last"
	var group errgroup.Group
	changed := make(chan struct{})
	for i := range 8 {
		c := apiDial(t, cluster, cluster.Gateways()[0], "", i%2 == 0)
		g := c.acquire(strconv.Itoa(i))
		pages := c.follow(&pb.ReadRequest{Shard: g.GetShard()})
		group.Go(func() (err error) {
			for seq, data := uint64(1), ""; data != last && err == nil; seq++ {
				select {
				case <-changed:
					data = last
				default:
					data = fmt.Sprint(seq)
				}
				_, err = apiTry(c, c.Append, g.batch(seq, data))
			}
			return err
		})
		group.Go(func() error {
			for seq := uint64(1); pages.Receive(); {
				for _, e := range pages.Msg().GetEvents() {
					if data := string(e.GetData()); e.GetSeq() != seq || (data != last && data != fmt.Sprint(seq)) {
						return fmt.Errorf("got %v, want number %d", e, seq)
					} else if data == last {
						return nil
					}
					seq++
				}
			}
			return fmt.Errorf("the follow ended: %w", pages.Err())
		})
	}
	c := apiDial(t, cluster, cluster.Gateways()[0], "", true)
	for range 3 {
		leader := cluster.Leader()
		cluster.Stop(leader)
		end := apiMust(c, c.Describe, &pb.DescribeRequest{Shard: "0"}).GetNext()
		apiMust(c, c.Read, &pb.ReadRequest{Shard: "0", From: end + 20, WaitMs: 30_000})
		cluster.Start(leader)
		for apiMust(c, c.Status, &pb.StatusRequest{}).GetHealth() != "healthy" {
			apiMust(c, c.Read, &pb.ReadRequest{Shard: "silent", WaitMs: 20})
		}
	}
	close(changed)
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestAPIWithNoQuorum(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Secure: true})
	leader := cluster.Leader()
	c := apiDial(t, cluster, leader, cluster.Config().Key, true)
	apiMust(c, c.Append, c.acquire("s").batch(1, "a"))
	pages := c.follow(&pb.ReadRequest{Shard: "s"})
	c.receive(pages)
	_, unused, err := cluster.Client().Admin().CreateKey(t.Context(), driftproof.Key{Name: "unused", Role: driftproof.RoleRead})
	if err != nil {
		t.Fatal(err)
	}
	for _, addr := range cluster.Servers() {
		if addr != leader {
			cluster.Stop(addr)
		}
	}
	// A follow must end, so that its caller looks for a better door.
	if pages.Receive() || connect.CodeOf(pages.Err()) != connect.CodeUnavailable {
		t.Fatalf("the follow got %v, %v", pages.Msg(), pages.Err())
	}
	if _, err := c.Read(c.ctx, &pb.ReadRequest{Shard: "s"}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("a read got %v", err)
	}
	apiEqual(t, "a stale read", apiText(apiMust(c, c.Read, &pb.ReadRequest{Shard: "s", Stale: true}).GetEvents()), "a")
	apiEqual(t, "the health", apiMust(c, c.Status, &pb.StatusRequest{}).GetHealth(), "down")
	c = apiDial(t, cluster, leader, unused, false) // the door has not seen this key before, and it is no outage key
	apiEqual(t, "the doors", len(apiMust(c, c.Status, &pb.StatusRequest{DoorsOnly: true}).GetMembers()), len(cluster.Servers()))
	if _, err = c.Status(c.ctx, &pb.StatusRequest{}); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "--outage-keys") {
		t.Fatalf("the status gave %v", err)
	}
	_, err = c.Read(c.ctx, &pb.ReadRequest{Shard: "s", Stale: true})
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "--outage-keys") {
		t.Fatalf("a stale read got %v", err)
	}
}

func TestAPageOfSmallEventsIsUnder4MiBInJSON(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Leader(), "", false)
	g, events := c.acquire("dock"), slices.Repeat([]string{"x"}, 50_000)
	for batch := range uint64(4) {
		apiMust(c, c.Append, g.batch(1+batch*uint64(len(events)), events...))
	}
	for call, body := range map[string]string{"Read": `{"shard": "dock"}`, "Feed": `{}`} {
		resp, err := c.http.Post(c.url+"/driftproof.v1.Driftproof/"+call, "application/json", strings.NewReader(body))
		apiEqual(t, call, err, nil)
		text, err := io.ReadAll(resp.Body)
		apiEqual(t, call, errors.Join(err, resp.Body.Close()), nil)
		apiEqual(t, call, resp.StatusCode, http.StatusOK)
		if len(text)+base64.StdEncoding.EncodedLen(1<<20) >= 4<<20 {
			t.Errorf("%s gave %d bytes, which leaves no room for a last event of 1 MiB", call, len(text))
		}
	}
}
