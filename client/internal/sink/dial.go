package sink

import (
	"net"
	"time"
)

// deadAfter is how long a database's machine may answer nothing. Left alone, the system waits a quarter of an hour.
const deadAfter = 25 * time.Second

// WatchfulDialer makes connections that fail once the machine at the other end has died.
func WatchfulDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{
		Timeout: timeout, Control: limitUnacknowledged,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3},
	}
}
