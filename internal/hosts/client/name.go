package client

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
)

const maxHostnameLen = 253

// Name returns the one spelling of a service endpoint: its origin, in lower
// case, without a default port or a trailing dot or slash. An endpoint with
// credentials, a path, a query or a fragment is an error.
//
// Name judges syntax only. Whether a host may be contacted is decided when it
// is dialled.
func Name(endpoint string) (string, error) {
	u, err := url.Parse(endpoint)
	if err != nil {
		return "", fmt.Errorf("host %.80q is not a URL", endpoint)
	}
	if u.Path != "" && u.Path != "/" || u.RawQuery != "" || u.Fragment != "" {
		return "", fmt.Errorf("host %.80q must be only a scheme, a name and a port", endpoint)
	}
	name, err := Origin(u)
	if err != nil {
		return "", fmt.Errorf("host %.80q %w", endpoint, err)
	}
	return name, nil
}

// Origin is the Name of the host that u points to.
func Origin(u *url.URL) (string, error) {
	defaultPort := 443
	switch u.Scheme {
	case "https":
	case "http":
		defaultPort = 80
	default:
		return "", fmt.Errorf("must start with https:// or http://")
	}
	if u.User != nil {
		return "", fmt.Errorf("must not carry credentials")
	}
	host := strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
	if addr, err := netip.ParseAddr(host); err == nil && addr.Zone() == "" {
		host = addr.Unmap().String()
	} else if !validHostname(host) {
		return "", fmt.Errorf("has no valid name or address")
	}
	port := defaultPort
	if p := u.Port(); p != "" {
		port, _ = strconv.Atoi(p)
		if port < 1 || port > 65535 {
			return "", fmt.Errorf("has a port outside 1-65535")
		}
	}
	hostPort := net.JoinHostPort(host, strconv.Itoa(port))
	if port == defaultPort {
		hostPort = hostPort[:strings.LastIndexByte(hostPort, ':')]
	}
	return u.Scheme + "://" + hostPort, nil
}

func validHostname(host string) bool {
	if len(host) > maxHostnameLen {
		return false
	}
	for label := range strings.SplitSeq(host, ".") {
		if len(label) == 0 || len(label) > 63 || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return false
		}
	}
	return true
}
