package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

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
	restart := func(meanwhile func()) {
		for _, n := range c.holders {
			c.stop(n)
		}
		meanwhile()
		for _, n := range c.holders {
			c.start(n)
		}
	}
	restart(func() {})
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
	restart(func() {
		for _, n := range c.holders {
			for _, name := range c.files(n, fmt.Sprintf("*-%de-*", 1+ofNext)) {
				c.check(os.Remove(name))
			}
		}
	})
	c.until("the loss is accepted", func() bool {
		loss, err := c.client.Admin().AcceptLoss(c.ctx)
		return err == nil && loss.Streams == 1
	})
	var answer struct {
		Settlements []struct{ End string }
		Message     string
	}
	c.until("the token is settled", func() bool {
		status := c.post("Settle", fmt.Sprintf(`{"leases": [{"shardId": 0, "token": %d}]}`, token), &answer)
		return status == http.StatusOK || status == http.StatusBadRequest
	})
	if wantEnd == "" && !strings.Contains(answer.Message, "a loss that was accepted") || wantEnd != "" && (len(answer.Settlements) != 1 || answer.Settlements[0].End != wantEnd) {
		t.Errorf("the answer is %+v, and the token's end is %q", answer, wantEnd)
	}
}
