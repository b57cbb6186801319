package web

import (
	"net/http"
	"strconv"

	"github.com/driftproof/driftproof/internal/door"
)

// askingToLeave marks the responses of a door that is much slower than the others. The header gives the
// time over which its clients should spread their moves. Probes also hear if the door is about to lose its leader, and what it has no room for.
func askingToLeave(d *door.Door, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ms := d.LeaveWithinMs(); ms > 0 {
			w.Header().Set("Driftproof-Leave-Ms", strconv.FormatUint(uint64(ms), 10))
		}
		if r.URL.Path == "/readyz" || r.URL.Path == healthCheckPath {
			if d.LeaderIsLate() {
				w.Header().Set("Driftproof-Leader-Late", "1")
			}
			if door.Full(r.Context()) != nil || !d.TakesClients() {
				w.Header().Set("Driftproof-Full", "all")
			} else if !d.TakesStandbys() {
				w.Header().Set("Driftproof-Full", "standbys")
			}
		}
		next.ServeHTTP(w, r)
	})
}
