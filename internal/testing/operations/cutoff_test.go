package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestAScrapeOfACutOffGatewayShowsThatAndNothingElse(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1, Secure: true})
	scrape := func(secret string) (int, string) {
		return c.http(c.Gateways[0], "GET /metrics", "", "Authorization", "Bearer "+secret)
	}
	_, good := c.createKey(driftproof.Key{Name: "good", Role: driftproof.RoleMonitor})
	id, revoked := c.createKey(driftproof.Key{Name: "revoked", Role: driftproof.RoleMonitor})
	await := func(secret string, want int) {
		eventually(t, func() error {
			if code, text := scrape(secret); code != want {
				return fmt.Errorf("a scrape gave %d: %.80q", code, text)
			}
			return nil
		})
	}
	await(good, http.StatusOK)
	await(revoked, http.StatusOK)
	check(t, c.client().Admin().RevokeKey(deadline(t), id))
	await(revoked, http.StatusUnauthorized)
	c.Servers[0].Kill()

	code, text := scrape(good)
	if code != http.StatusOK || !strings.HasSuffix(text, "\ndriftproof_door_in_touch 0\n") || strings.Count(text, "# TYPE") != 1 {
		t.Errorf("a scrape gave %d: %.400q", code, text)
	}
	for _, secret := range []string{revoked, "unknown", ""} {
		if code, text := scrape(secret); code == http.StatusOK {
			t.Errorf("the key %q got %.400q", secret, text)
		}
	}
}
