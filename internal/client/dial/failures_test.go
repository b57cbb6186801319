package dial

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"syscall"
	"testing"
)

func TestAnExpiredCertificateComesWithAdviceOnRenewal(t *testing.T) {
	expired := &tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Reason: x509.Expired}}
	got := failures{"a:1": expired, "b:1": syscall.ECONNREFUSED}.summary().Error()
	if !strings.Contains(got, "cert renew") || strings.Contains(got, "driftproof dev") {
		t.Error(got)
	}
}
