package peer

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/usage"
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
// the same key and trusts only the certificates of that key, so ordinary mutual
// TLS proves that the other end knows the secret. They never
// expire: a wrong clock must not split the cluster.
//
// While the secret is being changed a node has an old one too, and two nodes use any that both have. The
// caller names its keys among its application protocols, and the server names its own as the issuers that it accepts.
func TLS(secret, old string) (*tls.Config, error) {
	secrets := []string{strings.TrimSpace(secret)} // as read from a file, with its line end
	if len(secrets[0]) < MinSecret {
		return nil, usage.Mistake(fmt.Errorf("a node with a peer address needs a secret of at least %d characters, "+
			"the same on every node: set ATMIRROR_SECRET, for example to the output of `openssl rand -hex 32`", MinSecret))
	}
	if old != "" {
		if secrets = append(secrets, strings.TrimSpace(old)); len(secrets[1]) < MinSecret || secrets[1] == secrets[0] {
			return nil, usage.Mistake(fmt.Errorf("ATMIRROR_OLD_SECRET must be the secret that is being replaced, of at least %d characters, and ATMIRROR_SECRET the new one", MinSecret))
		}
	}
	trusted := x509.NewCertPool()
	conf := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: certName, RootCAs: trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert}
	conf.NextProtos = []string{"h2"} // The first is the one agreed on.
	var keys []peerKey
	for _, secret := range secrets {
		key, err := deriveKey(secret)
		if err != nil {
			return nil, err
		}
		trusted.AddCert(key.caller.Leaf)
		trusted.AddCert(key.server.Leaf)
		keys, conf.Certificates, conf.NextProtos = append(keys, key), append(conf.Certificates, key.caller), append(conf.NextProtos, key.name)
	}
	// A program of format 3 or earlier accepts only this one, and must be reached to be recognized.
	conf.Certificates = append(conf.Certificates, keys[0].server)
	conf.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		shared := slices.IndexFunc(keys, func(k peerKey) bool { return slices.Contains(hello.SupportedProtos, k.name) })
		return &keys[max(shared, 0)].server, nil
	}
	return conf, nil
}

// peerKey is what follows from one secret.
type peerKey struct {
	name           string
	server, caller tls.Certificate // issued by certName, and by name
}

func deriveKey(secret string) (k peerKey, err error) {
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("atmirror peer key 1"), stretchRounds, ed25519.SeedSize)
	if err != nil {
		return k, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	k.name = certName + "-" + hex.EncodeToString(key.Public().(ed25519.PublicKey)[:8])
	if k.server, err = selfSigned(key, certName); err == nil {
		k.caller, err = selfSigned(key, k.name)
	}
	return k, err
}

func selfSigned(key ed25519.PrivateKey, issuer string) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: issuer},
		DNSNames:     []string{certName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: cert}, err
}
