package operations

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAStorageNodeIsNotReadyWithoutALeader(t *testing.T) {
	c, _ := startOneSet(t)
	n := c.Sets[0][0]
	c.readiness(n, http.StatusOK)
	for _, server := range c.Servers {
		server.Kill()
	}
	eventually(t, func() error {
		code, text := c.http(n, "GET /readyz", "")
		if code != http.StatusServiceUnavailable {
			return fmt.Errorf("%s gives %d: %s", n.Name, code, text)
		}
		return contains(text, "leader")
	})
}
