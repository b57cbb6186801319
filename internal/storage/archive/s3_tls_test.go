package archive

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

func TestTheClientOffersNoProtocolThatItDoesNotSpeak(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var offered atomic.Pointer[[]string]
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered.Store(&hello.SupportedProtos)
		return nil, errors.New("the offer is all that is needed")
	}}
	server.StartTLS()
	defer server.Close()
	bucket, err := OpenBucket("s3://bucket/prefix?endpoint="+server.URL, "c")
	if err != nil {
		t.Fatal(err)
	}
	_, err = bucket.List(t.Context())
	if protocols := offered.Load(); protocols == nil || slices.Contains(*protocols, "h2") {
		t.Errorf("the client has offered %v (%v)", protocols, err)
	}
}
