package peer

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"strings"
	"time"
)

const (
	// MinSecret is the shortest secret accepted, in bytes.
	MinSecret = 16

	certName = "atmirror-peer"
	// Anyone who can connect sees the public key and can test guesses against
	// it offline, so the secret is stretched. This takes about 10 ms.
	stretchRounds = 50_000
)

// TLS derives both ends' settings from the cluster's secret. Every node holds
// the same key and trusts only the certificate of that key, so ordinary mutual
// TLS proves that the other end knows the secret. The certificate never
// expires: a wrong clock must not split the cluster.
func TLS(secret string) (*tls.Config, error) {
	secret = strings.TrimSpace(secret) // as read from a file, with its line end
	if len(secret) < MinSecret {
		return nil, fmt.Errorf("a node with a peer address needs a secret of at least %d characters, "+
			"the same on every node: set ATMIRROR_SECRET, for example to the output of `openssl rand -hex 32`", MinSecret)
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("atmirror peer key 1"), stretchRounds, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: certName},
		DNSNames:     []string{certName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(cert)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key, Leaf: cert}},
		ServerName:   certName,
		RootCAs:      trusted,
		ClientCAs:    trusted,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}
