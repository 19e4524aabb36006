// Package handlestest is a DNS server on loopback, for tests that resolve handles.
package handlestest

import (
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// Name is what the server knows of a handle.
type Name struct {
	// TXT is the records of its _atproto name.
	TXT []string
	// Fails has questions for those fail.
	Fails bool
	// HasSite gives it the address 127.0.0.1.
	HasSite bool
}

// DNS is a server that ends with its test.
type DNS struct {
	Addr  string
	names sync.Map
}

// StartDNS returns a server that knows no names.
func StartDNS(t testing.TB) *DNS {
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	d := &DNS{Addr: socket.LocalAddr().String()}
	go func() {
		for buf := make([]byte, 4096); ; {
			n, from, err := socket.ReadFrom(buf)
			if err != nil {
				return
			}
			_, _ = socket.WriteTo(d.answer(buf[:n]), from) // The client asks again.
		}
	}()
	return d
}

// Set replaces what the server knows of a handle.
func (d *DNS) Set(handle string, name Name) { d.names.Store(handle+".", name) }

// Point has a handle name a DID.
func (d *DNS) Point(handle, did string) { d.Set(handle, Name{TXT: []string{"did=" + did}}) }

func (d *DNS) answer(packet []byte) []byte {
	var m dnsmessage.Message
	if m.Unpack(packet) != nil || len(m.Questions) != 1 {
		return nil
	}
	q := m.Questions[0]
	m.Response, m.Authoritative, m.Additionals = true, true, nil
	add := func(body dnsmessage.ResourceBody) {
		m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: body})
	}
	found, _ := d.names.Load(strings.TrimPrefix(q.Name.String(), "_atproto."))
	switch name, known := found.(Name); {
	case !known:
		m.RCode = dnsmessage.RCodeNameError
	case q.Type == dnsmessage.TypeTXT && name.Fails:
		m.RCode = dnsmessage.RCodeServerFailure
	case q.Type == dnsmessage.TypeTXT:
		for _, text := range name.TXT {
			add(&dnsmessage.TXTResource{TXT: []string{text}})
		}
	case q.Type == dnsmessage.TypeA && name.HasSite:
		add(&dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}})
	}
	packet, _ = m.Pack() // An empty reply fails the test.
	return packet
}
