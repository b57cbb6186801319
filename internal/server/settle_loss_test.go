package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// post makes a call over HTTP, and decodes its answer.
func (c *historyCluster) post(method, request string, answer any) (status int) {
	resp, err := http.Post("http://"+c.layout.Servers[0].Door+"/driftproof.v1.Driftproof/"+method, "application/json", strings.NewReader(request))
	c.check(err)
	defer resp.Body.Close()
	c.check(json.NewDecoder(resp.Body).Decode(answer))
	return resp.StatusCode
}

// A token's range is in the run in which it ended, and its events may be in an earlier one.
func TestSettleFindsTheEventsOfATokenWhoseRangeWasLost(t *testing.T) { settleAfterLoss(t, 1, 0, "11") }

func TestSettleCountsTheLostEventsOfATokenWhoseRangeWasLost(t *testing.T) {
	settleAfterLoss(t, 0, 0, "12")
}

// Either of two tokens may have stored the lost events.
func TestSettleDoesNotGuessWhereATokenEndedInAGap(t *testing.T) { settleAfterLoss(t, 0, 2, "") }

// settleAfterLoss loses the run in which a token of stream 0 ended, and with it one event of some stream, and so many of
// the next token. With no wantEnd, the call must fail.
func settleAfterLoss(t *testing.T, harmed, ofNext int, wantEnd string) {
	c := startHistoryCluster(t, nil)
	c.options.FanIn = 1000
	c.restartHolders(func() {})
	c.check(c.write(10))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.until("every server has the events in a run", func() bool {
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, "*-80e-*")) == 0 })
	})
	token := c.leases[0].Token()
	regrant := func() {
		c.check(c.leases[0].Release(c.ctx))
		var err error
		c.leases[0], err = c.client.Acquire(c.ctx, streamName(0))
		c.check(err)
	}
	_, err := c.leases[harmed].Append(nil, []byte("lost"))
	c.check(err)
	regrant()
	if ofNext > 0 {
		_, err = c.leases[0].Append(nil, slices.Repeat([][]byte{[]byte("lost")}, ofNext)...)
		c.check(err)
		regrant()
	}
	c.check(c.client.Admin().Erase(c.ctx))
	for range 2 {
		_, err = c.leases[0].Append(nil, []byte("later"))
		c.check(err)
		regrant()
	}
	c.check(c.client.Admin().Erase(c.ctx))
	c.loseRuns(fmt.Sprintf("*-%de-*", 1+ofNext))
	answer := c.settle(token)
	if wantEnd == "" && !strings.Contains(answer.Message, "a loss that was accepted") || wantEnd != "" && (len(answer.Settlements) != 1 || answer.Settlements[0].End != wantEnd) {
		t.Errorf("the answer is %+v, and the token's end is %q", answer, wantEnd)
	}
}

// Only a token's range tells of a save after its last event. Tokens that have no range and are far from the loss are still settled.
func TestSettleDoesNotDenyASaveWhoseRecordWasLost(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.options.FanIn = 1000
	c.restartHolders(func() {})
	c.check(c.write(10))
	// end gives stream 0 to its next token, after a save if one is wanted.
	end := func(save bool) driftproof.Token {
		l := c.leases[0]
		if save {
			_, err := l.Append(fmt.Append(nil, "saved by ", l.Token()))
			c.check(err)
		}
		c.check(l.Release(c.ctx))
		var err error
		c.leases[0], err = c.client.Acquire(c.ctx, streamName(0))
		c.check(err)
		return l.Token()
	}
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	withEvents, withNone := end(true), end(true)
	_, err := c.leases[1].Append(nil, []byte("lost"))
	c.check(err)
	c.check(c.client.Admin().Erase(c.ctx))
	kept, idle := end(true), end(false)
	end(true)
	c.check(c.client.Admin().Erase(c.ctx))
	c.loseRuns("*-1e-*")
	for token, want := range map[driftproof.Token]string{withEvents: "unknown", withNone: "unknown", kept: "[{11 1}]", idle: "[{0 0}]"} {
		answer := c.settle(token)
		got := fmt.Sprint(answer.Settlements)
		if strings.Contains(answer.Message, "a loss that was accepted") {
			got = "unknown"
		}
		if got != want {
			t.Errorf("token %d: got %s, not %s", token, got, want)
		}
	}
}

func (c *historyCluster) restartHolders(meanwhile func()) {
	for _, n := range c.holders {
		c.stop(n)
	}
	meanwhile()
	for _, n := range c.holders {
		c.start(n)
	}
}

// loseRuns deletes some runs on every node, and accepts that one stream has lost events.
func (c *historyCluster) loseRuns(pattern string) {
	c.restartHolders(func() {
		for _, n := range c.holders {
			for _, name := range c.files(n, pattern) {
				c.check(os.Remove(name))
			}
		}
	})
	c.until("the loss is accepted", func() bool {
		loss, err := c.acceptLoss()
		return err == nil && loss.Streams == 1
	})
}

type settleAnswer struct {
	Settlements []struct{ End, Saves string }
	Message     string
}

// settle asks about a token of stream 0.
func (c *historyCluster) settle(token driftproof.Token) (answer settleAnswer) {
	c.until("the token is settled", func() bool {
		answer = settleAnswer{}
		status := c.post("Settle", fmt.Sprintf(`{"leases": [{"shardId": 0, "token": %d}]}`, token), &answer)
		return status == http.StatusOK || status == http.StatusBadRequest
	})
	return answer
}
