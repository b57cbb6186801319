package lab

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

const adminKeyFile = "admin.key"

// Credentials is a folder with a CA and an admin key. Every host of a run has a copy, and issues
// the certificates of its own nodes. Empty means no TLS and no keys.
type Credentials string

// Create fills a new folder.
func (c Credentials) Create() error {
	if entries, _ := os.ReadDir(string(c)); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: name a new folder", c)
	}
	if _, err := security.NewAuthority(string(c), "driftlab", time.Now()); err != nil {
		return err
	}
	secret, _ := security.NewKey("") // it serves many runs, and each has an id of its own
	return security.WriteFile(filepath.Join(string(c), adminKeyFile), []byte(secret+"\n"))
}

func (c Credentials) access() (a access, err error) {
	if c == "" {
		return a, nil
	}
	if a.Key, err = dial.ReadKey(filepath.Join(string(c), adminKeyFile)); err != nil {
		return a, fmt.Errorf("--tls takes a folder that `driftlab credentials` made: %w", err)
	}
	a.CAFile, err = filepath.Abs(filepath.Join(string(c), security.CAFile))
	return a, err
}

// nodeFlags writes a node's certificate to dir, and returns the flags that secure the node.
func (c Credentials) nodeFlags(dir string, id security.Identity, hostName string) ([]string, error) {
	if c == "" {
		return []string{"--insecure"}, nil
	}
	ca, err := security.LoadAuthority(string(c))
	if err != nil {
		return nil, err
	}
	files := security.FilesIn(dir)
	return []string{"--tls-cert", files.Cert, "--tls-key", files.Key, "--tls-ca", files.CA},
		ca.Issue(dir, id, []string{hostName}, time.Now(), security.DefaultLifetime)
}

// genesis is the start of a cluster that lets this key in.
func (a access) genesis() *pb.Genesis {
	if a.Key == "" {
		return new(pb.Genesis)
	}
	hash := sha256.Sum256([]byte(a.Key))
	return &pb.Genesis{Keys: []*pb.Key{security.FirstKey(hash[:])}}
}
