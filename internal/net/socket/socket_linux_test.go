package socket

import (
	"crypto/tls"
	"testing"
)

func TestTheKernelIsAskedThroughEveryWrapper(t *testing.T) {
	near, _ := pair(t)
	if RoundTrip(Secure(near, tls.Client, &tls.Config{})) == 0 {
		t.Fatal("it tells no round trip")
	}
}
