package server

import "net"

// NetConn returns the socket, for a handler that has taken the connection over and sets its options.
func (c *conn) NetConn() net.Conn { return c.Conn }
