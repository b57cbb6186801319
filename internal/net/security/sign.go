package security

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
)

var signatureByKey = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
}

// Sign signs with the node's key, and returns its chain of certificates too. The message must begin with text that says what it is.
func (n *Node) Sign(message []byte) (signature []byte, chain [][]byte, err error) {
	return SignWith(&n.current.Load().cert, message)
}

// SignWith is Node.Sign for any certificate.
func SignWith(cert *tls.Certificate, message []byte) (signature []byte, chain [][]byte, err error) {
	signer, ok := cert.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, nil, errors.New("the node's key cannot sign")
	}
	hash := crypto.SHA256
	if cert.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0
	}
	signature, err = crypto.SignMessage(signer, rand.Reader, message, hash)
	return signature, cert.Certificate, err
}

// CheckSigned checks a signature of Sign, and that its chain is valid for a door.
func CheckSigned(message, signature []byte, chain []*x509.Certificate, options x509.VerifyOptions) error {
	options.Intermediates = optionsFor(chain, nil, options.CurrentTime, x509.ExtKeyUsageServerAuth).Intermediates
	if _, err := chain[0].Verify(options); err != nil {
		return err
	}
	return chain[0].CheckSignature(signatureByKey[chain[0].PublicKeyAlgorithm], message, signature)
}
