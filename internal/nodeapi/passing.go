package nodeapi

import "net/http"

// MayPass reports whether another try may cure the fault that an HTTP status tells of.
func MayPass(status int) bool {
	return status >= 500 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
}
