package web

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb"
)

// guard keeps other web pages out. A browser says when a request comes from another origin. A page
// can also point its own name at 127.0.0.1 and so become the same origin, so a door that only
// loopback protects answers only to loopback names.
func guard(localOnly bool, next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		host := (&url.URL{Host: r.Host}).Hostname()
		if localOnly && !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "without TLS this door answers only to localhost and loopback addresses", http.StatusForbidden)
			return
		}
		// The cross-origin check lets GET through, and a profile is work that another page must not start.
		if site := r.Header.Get("Sec-Fetch-Site"); (site == "cross-site" || site == "same-site") && r.URL.Path != "/" {
			http.Error(w, "requests from other web pages are refused", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

type keyInContext struct{}

func keyOf(ctx context.Context) *pb.Key {
	key, _ := ctx.Value(keyInContext{}).(*pb.Key)
	return key
}

// bearer returns the request's key, or "".
func bearer(r *http.Request) string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(secret)
}

// authenticated checks the bearer key before the request's body is read. The servers check it again
// for each call of the API, so only there may authenticate answer from what the door remembers.
func authenticated(authenticate func(context.Context, string) (*pb.Key, error), next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, err := authenticate(r.Context(), bearer(r))
		if err != nil {
			w.Header().Set("Connection", "close")
			_ = refusals.Write(w, r, connectError(err))
			return
		}
		if turnAway(w, r, door.ShowedKey(r.Context(), key)) {
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), keyInContext{}, key)))
	})
}

func adminOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key := keyOf(r.Context()); key.GetRole() != pb.Role_ROLE_ADMIN || key.GetPrefix() != "" {
			http.Error(w, "this takes an admin key with no prefix", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
