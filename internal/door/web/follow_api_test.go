package web_test

import (
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAFollowerGetsEachEventOnceUntilItsKeyIsRevoked(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Gateways: 1, Secure: true})
	c := apiDial(t, cluster, cluster.Leader(), cluster.Config().Key, true)
	key, secret, err := cluster.Client().Admin().CreateKey(c.ctx, driftproof.Key{Name: "reader", Role: driftproof.RoleRead})
	apiEqual(t, "the error", err, nil)
	g, reader := c.acquire("s"), apiDial(t, cluster, cluster.Gateways()[0], secret, true)
	apiMust(reader, reader.Read, &pb.ReadRequest{Shard: "s"}) // the gateway is now in touch
	pages := reader.follow(&pb.ReadRequest{Shard: "s"})
	const events = 40
	for seq := range uint64(events) {
		event := strings.Repeat(strconv.FormatUint(seq, 10), 1+int(seq%4)*40_000) // several windows in all
		apiMust(c, c.Append, g.batch(seq+1, event))
		apiEqual(t, "the page has just the new event", apiText(reader.receive(pages)) == event, true)
	}
	apiEqual(t, "the error", cluster.Client().Admin().RevokeKey(c.ctx, key.ID), nil)
	apiMust(c, c.Append, g.batch(events+1, "secret"))
	for pages.Receive() {
		apiEqual(t, "events after the revoke", len(pages.Msg().GetEvents()), 0)
	}
	apiEqual(t, "the end", connect.CodeOf(pages.Err()), connect.CodeUnauthenticated)
}
