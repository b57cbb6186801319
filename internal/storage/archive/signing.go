package archive

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// S3 refuses a signature whose time is 15 minutes from its own, and the client signs with this machine's wall clock.

// harmlessSkew is how far the two may differ before requests are signed again.
const harmlessSkew = 5 * time.Minute

// storeTime signs requests again with the store's own time, which it learns from the replies.
type storeTime struct {
	http.RoundTripper
	keys *credentials.Credentials
	// ahead is the time by which the store's clock is ahead, or 0 if that is harmless.
	ahead atomic.Int64
}

func (t *storeTime) RoundTrip(req *http.Request) (*http.Response, error) {
	// The header reads "AWS4-HMAC-SHA256 Credential=KEY/DATE/REGION/SERVICE/aws4_request, ...".
	scope, _, signed := strings.Cut(req.Header.Get("Authorization"), "/aws4_request")
	if parts, ahead := strings.Split(scope, "/"), time.Duration(t.ahead.Load()); signed && len(parts) >= 4 && ahead != 0 {
		keys, err := t.keys.GetWithContext(nil)
		if err != nil {
			return nil, err
		}
		req = req.Clone(req.Context())
		if err := v4.NewSigner().SignHTTP(req.Context(), aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken},
			req, req.Header.Get("X-Amz-Content-Sha256"), parts[len(parts)-1], parts[len(parts)-2], clock.System{}.Wall().Add(ahead),
			func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }); err != nil {
			return nil, err
		}
	}
	resp, err := t.RoundTripper.RoundTrip(req)
	if err == nil && resp.StatusCode == http.StatusForbidden { // a cache may give an old date with any other
		t.learn(resp.Header.Get("Date"))
	}
	return resp, err
}

func (t *storeTime) learn(date string) {
	if at, err := http.ParseTime(date); err == nil {
		ahead := at.Sub(clock.System{}.Wall())
		if ahead.Abs() <= harmlessSkew {
			ahead = 0
		}
		t.ahead.Store(int64(ahead))
	}
}

// signsAgain reports whether an upload must come whole. Without TLS the client would otherwise sign each chunk of it.
func (t *storeTime) signsAgain() bool { return t.ahead.Load() != 0 }
