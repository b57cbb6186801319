//go:build linux

package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"
)

// farAhead is a number that no stream reaches, so even a late copy of an append that expects it must be refused.
const farAhead uint64 = 1 << 40

// workHTTP is a rude holder, over JSON or gRPC. It sends every append twice, reuses numbers for other bytes, skips
// numbers, and often stops renewing but writes on until it is fenced.
func (w *workerCmd) workHTTP(ctx context.Context) error {
	api := newAPI(&w.Target, w.Kind)
	for rng := random(w.Seed, w.Name); ctx.Err() == nil; {
		opened := api.call("OpenSession", object{"secret": 1 + rand.Uint32N(1<<31), "leaseMs": w.Lease.Milliseconds(), "worker": w.Name})
		if opened.refusal == "" {
			turn := httpTurn{workerCmd: w, api: api, rng: rng, session: opened.Session, shard: namedShard(rng.IntN(namedShards))}
			turn.take(ctx)
			api.call("CloseSession", object{"session": opened.Session})
		}
	}
	return nil
}

// httpTurn is one session, which asks for one shard.
type httpTurn struct {
	*workerCmd
	api               api
	rng               *rand.Rand
	session           json.RawMessage
	shard             string
	shardID           uint32
	renewals, version uint64
	token, next       uint64
}

func (t *httpTurn) renew() reply {
	t.renewals++
	return t.api.call("Renew", object{"session": t.session, "number": t.renewals, "heard": t.renewals - 1, "have": t.version})
}

func (t *httpTurn) take(ctx context.Context) {
	asked := now()
	r := t.api.call("Acquire", object{"session": t.session, "counter": 1, "shards": []string{t.shard}, "wait": true})
	for len(r.Changes) == 0 {
		if r.refusal != "" || !sleep(ctx, 50*time.Millisecond) {
			return
		}
		r = t.renew()
	}
	grant := r.Changes[0]
	if grant.Kind != "KIND_GRANTED" {
		return
	}
	t.shardID, t.version, t.token, t.next = grant.ShardID, grant.Version, grant.Token, grant.Next
	t.rec.add(entry{Kind: kindGrant, Began: asked, Shard: t.shard, Token: t.token, Seq: t.next})

	for range 1 + t.rng.IntN(20) {
		if r = t.renew(); !t.append() {
			return
		}
	}
	t.skipAhead()
	if t.rng.IntN(2) == 0 {
		t.api.call("Release", object{"session": t.session, "counter": 2, "have": t.version, "leases": t.ref()})
		t.rec.probe("fence", !t.append(), "%s took an append under token %d after its release", t.shard, t.token)
		return
	}
	// A holder whose clock is 10% slow, the most that the default bound allows, believes in its lease this long.
	until := r.sent + r.HoldMs*int64(time.Millisecond)*10/9
	for ctx.Err() == nil && t.append() {
		time.Sleep(20 * time.Millisecond)
	}
	if r.refusal == "" && r.Version == t.version {
		time.Sleep(time.Duration(until - now()))
		t.rec.add(entry{Kind: kindHeld, Began: until, Shard: t.shard, Token: t.token})
	}
}

// skipAhead sends an append with too high a number. It is not recorded as sent, so storing it would fail genuine too.
func (t *httpTurn) skipAhead() {
	r := t.api.call("Append", object{"session": t.session, "shardId": t.shardID, "token": t.token, "seq": farAhead, "events": payloads("ahead", 1)})
	t.rec.probe("in-order", r.code == "OUT_OF_ORDER" || r.code == "FENCED", "%s answered %q to a number far ahead", t.shard, r.refusal)
}

func (t *httpTurn) ref() []object { return []object{{"shardId": t.shardID, "token": t.token}} }

// request records a new batch, and returns the request that carries it.
func (t *httpTurn) request(count uint64) (string, object) {
	batch := t.rec.newID()
	t.rec.add(entry{Kind: kindSend, Shard: t.shard, Token: t.token, Seq: t.next, Batch: batch, Count: count})
	return batch, object{"session": t.session, "shardId": t.shardID, "token": t.token, "seq": t.next, "events": payloads(batch, count)}
}

// append stores one batch, and says whether the token is still good.
func (t *httpTurn) append() bool {
	count := 1 + t.rng.Uint64N(5)
	batch, request := t.request(count)
	go t.api.call("Append", request)
	r := t.api.call("Append", request)
	if r.refusal != "" {
		t.rec.probe("once", r.code != "CONFLICT", "an unchanged retry of %s got %s", batch, r.refusal)
		t.settle(batch)
		return false
	}
	t.rec.add(entry{Kind: kindResult, Batch: batch, Outcome: stored, Seq: r.Seq})
	if t.rng.IntN(4) == 0 {
		other, request := t.request(count)
		result := entry{Kind: kindResult, Batch: other, Outcome: notStored}
		if r := t.api.call("Append", request); r.refusal == "" {
			result.Outcome, result.Seq = stored, r.Seq
		}
		t.rec.add(result)
	}
	t.next += count
	return true
}

func (t *httpTurn) settle(batch string) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		r := t.api.call("Settle", object{"leases": t.ref()})
		result := entry{Kind: kindResult, Batch: batch, Outcome: notStored}
		switch {
		case len(r.Settlements) != 1:
			result.Outcome, result.Note = unknown, r.refusal
		case !r.Settlements[0].Ended:
			continue
		case t.next < r.Settlements[0].End:
			result.Outcome, result.Seq = stored, t.next
		}
		t.rec.add(result)
		return
	}
}
