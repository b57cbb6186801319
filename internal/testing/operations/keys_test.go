package operations

import (
	"errors"
	"net/http"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestARevokedKeyReachesNothingAtOnce(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1, Secure: true})
	admin := c.client().Admin()
	for _, request := range []string{"GET /metrics", "GET /debug/pprof/heap", "POST /backup", "POST " + api + "Status", "POST " + api + "Activity"} {
		key, secret, err := admin.CreateKey(deadline(t), driftproof.Key{Name: "former", Role: driftproof.RoleAdmin})
		check(t, err)
		config := c.config()
		config.Key = secret
		open := dial(t, config)
		if code, text := c.http(c.Servers[0], request, "{}", "Authorization", "Bearer "+secret); code != http.StatusOK {
			t.Fatalf("%s gave %d: %.80q", request, code, text)
		}
		check(t, admin.RevokeKey(deadline(t), key.ID))
		if code, text := c.http(c.Servers[0], request, "{}", "Authorization", "Bearer "+secret); code != http.StatusUnauthorized {
			t.Errorf("after the revoke %s gave %d: %.80q", request, code, text)
		}
		if _, err := open.Admin().Status(deadline(t)); !errors.Is(err, driftproof.ErrUnauthenticated) {
			t.Errorf("on an open connection the status gave %v", err)
		}
	}
}
