package sim

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"sync"
	"time"
)

// authority gives each IP address of a network its own certificate. Its key never leaves the process.
type authority struct {
	key    *ecdsa.PrivateKey
	root   *x509.Certificate
	issued sync.Map // IP address as text → *tls.Certificate
}

func newAuthority() (*authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: "atsim"}, NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().AddDate(1, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	if err == nil {
		root, err = x509.ParseCertificate(der)
	}
	return &authority{key: key, root: root}, err
}

// certificate returns that of the address which was dialled.
func (a *authority) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	ip, _, err := net.SplitHostPort(hello.Conn.LocalAddr().String())
	if err != nil {
		return nil, err
	}
	issued, ok := a.issued.Load(ip)
	if !ok {
		leaf := &x509.Certificate{NotBefore: a.root.NotBefore, NotAfter: a.root.NotAfter, IPAddresses: []net.IP{net.ParseIP(ip)}}
		der, err := x509.CreateCertificate(rand.Reader, leaf, a.root, a.key.Public(), a.key)
		if err != nil {
			return nil, err
		}
		issued, _ = a.issued.LoadOrStore(ip, &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: a.key})
	}
	return issued.(*tls.Certificate), nil
}

// secure puts TLS on a listener, if the network has it.
func (n *Network) secure(listener net.Listener) net.Listener {
	if n.authority == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: n.authority.certificate, NextProtos: []string{"h2", "http/1.1"}})
}

// RootCertificate returns, as PEM, what clients of a network with TLS must trust. Without TLS it is nil.
func (n *Network) RootCertificate() []byte {
	if n.authority == nil {
		return nil
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: n.authority.root.Raw})
}
