package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

const (
	// DefaultLifetime is how long a node's certificate lasts unless asked otherwise.
	DefaultLifetime   = 2 * 365 * 24 * time.Hour
	authorityLifetime = 10 * DefaultLifetime
	// Certificates start in the past, for the sake of clients whose clocks are behind.
	backdate = 24 * time.Hour

	organization = "Driftproof"
)

// The names of an authority's files in its folder.
const (
	CAFile    = "ca.pem"
	caKeyFile = "ca.key"
)

// FilesIn names the files that Issue writes to a node's folder.
func FilesIn(dir string) Files {
	return Files{Cert: filepath.Join(dir, "node.pem"), Key: filepath.Join(dir, "node.key"), CA: filepath.Join(dir, CAFile)}
}

// Authority is a cluster's CA, which lives in a folder.
type Authority struct {
	dir  string
	cert *x509.Certificate
	key  crypto.PrivateKey
	// trusted is the content of its CAFile: its own certificate, then those of earlier CAs.
	trusted []byte
}

// NewAuthority makes a CA in dir.
func NewAuthority(dir, cluster string, now time.Time) (*Authority, error) {
	return newAuthority(dir, "CA of "+cluster, nil, now)
}

// Replace makes a new CA in a's folder. Its CAFile still holds the old certificates, so that they overlap.
func (a *Authority) Replace(now time.Time) (*Authority, error) {
	return newAuthority(a.dir, a.cert.Subject.CommonName, a.trusted, now)
}

func newAuthority(dir, name string, older []byte, now time.Time) (*Authority, error) {
	cert, key, err := sign(&x509.Certificate{
		Subject:   pkix.Name{Organization: []string{organization}, CommonName: name, SerialNumber: rand.Text()},
		NotBefore: now.Add(-backdate), NotAfter: now.Add(authorityLifetime),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return nil, err
	}
	if err := WriteFile(filepath.Join(dir, CAFile), slices.Concat(cert, older)); err != nil {
		return nil, err
	}
	if err := WriteFile(filepath.Join(dir, caKeyFile), key); err != nil {
		return nil, err
	}
	return LoadAuthority(dir)
}

// LoadAuthority reads the CA that NewAuthority made in dir.
func LoadAuthority(dir string) (*Authority, error) {
	trusted, err := disk.ReadPEM(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	key, err := disk.ReadPEM(filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(trusted, key)
	// A replacement that failed between its two writes has left a certificate in front whose key is gone.
	if _, older := pem.Decode(trusted); err != nil {
		if earlier, failed := tls.X509KeyPair(older, key); failed == nil {
			pair, trusted, err = earlier, older, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s in %s must start with the certificate of %s: %w", CAFile, dir, caKeyFile, err)
	}
	return &Authority{dir: dir, cert: pair.Leaf, key: pair.PrivateKey, trusted: trusted}, nil
}

// Issue writes FilesIn(dir) for a node that clients reach by the given host names and addresses.
func (a *Authority) Issue(dir string, id Identity, hosts []string, now time.Time, lifetime time.Duration) error {
	return a.issue(dir, id, "", hosts, now, lifetime)
}

func (a *Authority) issue(dir string, id Identity, firstSerial string, hosts []string, now time.Time, lifetime time.Duration) error {
	name := "gateway"
	if id.Server != 0 {
		name = fmt.Sprintf("server %d", id.Server)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{organization}, CommonName: name, SerialNumber: firstSerial},
		NotBefore: slices.MaxFunc([]time.Time{now.Add(-backdate), a.cert.NotBefore}, time.Time.Compare),
		NotAfter:  slices.MinFunc([]time.Time{now.Add(lifetime), a.cert.NotAfter}, time.Time.Compare),
		KeyUsage:  x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, id.uri())
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, key, err := sign(template, a)
	if err != nil {
		return fmt.Errorf("making the certificate of %v: %w", id, err)
	}
	files := FilesIn(dir)
	return errors.Join(a.Trust(dir), WriteFile(files.Key, key), WriteFile(files.Cert, cert))
}

// Renew is Issue for the identity and hosts of the certificate that is in a node's folder.
func (a *Authority) Renew(dir string, now time.Time, lifetime time.Duration) error {
	old, err := certificateIn(dir)
	if err != nil {
		return err
	}
	id, err := IdentityOf(old)
	if err != nil {
		return err
	}
	hosts := old.DNSNames
	for _, ip := range old.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return a.issue(dir, id, firstSerial(old), hosts, now, lifetime)
}

// Trust writes the CAs that a node should trust to its folder.
func (a *Authority) Trust(dir string) error { return WriteFile(FilesIn(dir).CA, a.trusted) }

// Signed returns an error unless this CA signed the certificate in a node's folder.
func (a *Authority) Signed(dir string) error {
	cert, err := certificateIn(dir)
	if err == nil && cert.CheckSignatureFrom(a.cert) != nil {
		return fmt.Errorf("%s is not signed by the newest CA", FilesIn(dir).Cert)
	}
	return err
}

// DropOlder ends the overlap with earlier CAs.
func (a *Authority) DropOlder() error {
	a.trusted = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.cert.Raw})
	return a.Trust(a.dir)
}

// EndOf returns when the certificate in a node's folder expires.
func EndOf(dir string) (time.Time, error) {
	cert, err := certificateIn(dir)
	if err != nil {
		return time.Time{}, err
	}
	return cert.NotAfter, nil
}

func certificateIn(dir string) (*x509.Certificate, error) {
	return ReadCertificate(FilesIn(dir).Cert)
}

// ReadCertificate returns the first certificate in a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	text, err := disk.ReadPEM(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return x509.ParseCertificate(block.Bytes)
}

// sign returns a new key and its certificate, as PEM. With no authority, the key signs for itself.
// P-256 is the one curve that browsers and gRPC's libraries all accept.
func sign(template *x509.Certificate, by *Authority) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if by == nil {
		by = &Authority{cert: template, key: key}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, by.cert, key.Public(), by.key)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// WriteFile replaces a file whole and durably, making its folder if need be. Only the owner can read it.
func WriteFile(path string, data []byte) error {
	dir := disk.Dir(filepath.Dir(path))
	if err := dir.MkdirAll("."); err != nil {
		return err
	}
	return disk.WriteFile(dir, filepath.Base(path), data)
}
