package nodes

import (
	"net"
	"sync"
	"sync/atomic"
)

// links is the network between nodes: a TCP proxy before each peer port. A cut
// link holds its bytes back without closing, as a network that loses packets
// does, and delivers them late when healed, as TCP's retransmission does.
type links struct {
	pids        func() map[int]int
	identifying sync.RWMutex // read-locked for each connection whose dialler is not known yet

	scans    atomic.Int64 // begun
	scanMu   sync.Mutex
	lastScan map[ports]int

	mu        sync.Mutex
	healed    *sync.Cond
	cuts      map[[2]int]bool // from, to
	held      map[int]int     // transfers held up, by the node at either end
	listeners []net.Listener
	meters    []linkMeter
}

// linkMeter counts the bytes of one connection, both ways.
type linkMeter struct {
	from, to int
	bytes    *atomic.Int64
}

// carried sums the bytes that have passed between the pairs of nodes that match.
func (l *links) carried(match func(a, b int) bool) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.meters {
		if m.from >= 0 && match(m.from, m.to) {
			bytes += m.bytes.Load()
		}
	}
	return bytes
}

func newLinks(pids func() map[int]int) *links {
	l := &links{pids: pids, cuts: map[[2]int]bool{}, held: map[int]int{}}
	l.healed = sync.NewCond(&l.mu)
	return l
}

// front starts the proxy for a node's peer port and returns its address.
func (l *links) front(node int, target string) (string, error) {
	// Not on the nodes' own address, where it could take a port they have reserved.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	l.mu.Lock()
	l.listeners = append(l.listeners, listener)
	l.mu.Unlock()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go l.serve(conn, node, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (l *links) serve(client net.Conn, to int, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	// Finding the dialler reads every socket of the machine, which can take seconds.
	// Bytes flow meanwhile unless something is cut, and a new cut waits for it.
	from := sync.OnceValue(func() int {
		for range 3 { // The socket table is not a snapshot, and can skip a row.
			if node, ok := l.dialler(client); ok {
				return node
			}
		}
		return -1
	})
	bytes := new(atomic.Int64)
	l.identifying.RLock()
	go func() {
		defer l.identifying.RUnlock()
		meter := linkMeter{from(), to, bytes}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.meters = append(l.meters, meter)
	}()
	go l.pipe(client, server, bytes, func() [2]int { return [2]int{to, from()} })
	l.pipe(server, client, bytes, func() [2]int { return [2]int{from(), to} })
}

// ports names a connection to a proxy.
type ports struct{ from, to int }

// dialler returns the node at the other end of conn. Callers that wait share one scan: with one
// each, a busy machine fell behind, the nodes dialled again, and it never caught up.
func (l *links) dialler(conn net.Conn) (node int, ok bool) {
	before := l.scans.Load()
	l.scanMu.Lock()
	defer l.scanMu.Unlock()
	if l.scans.CompareAndSwap(before, before+1) {
		l.lastScan = diallers(l.pids())
	}
	node, ok = l.lastScan[ports{conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port}]
	return node, ok
}

func (l *links) pipe(dst, src net.Conn, bytes *atomic.Int64, link func() [2]int) {
	defer dst.Close()
	buf := make([]byte, 128<<10)
	for {
		n, err := src.Read(buf)
		bytes.Add(int64(n))
		l.pass(link) // A close is held back too.
		if err != nil {
			return
		}
		if _, err := dst.Write(buf[:n]); err != nil {
			return
		}
	}
}

// pass blocks while the link is cut.
func (l *links) pass(link func() [2]int) {
	l.mu.Lock()
	whole := len(l.cuts) == 0
	l.mu.Unlock()
	if whole {
		return
	}
	key := link()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cuts[key] {
		l.held[key[0]]++
		l.held[key[1]]++
	}
	for l.cuts[key] {
		l.healed.Wait()
	}
}

func (l *links) cut(from, to int) {
	l.identifying.Lock()
	defer l.identifying.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts[[2]int{from, to}] = true
}

func (l *links) heal(node int) (held int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, l.held[node] = l.held[node], 0
	clear(l.cuts)
	l.healed.Broadcast()
	return held
}

func (l *links) close() {
	l.heal(0)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, listener := range l.listeners {
		_ = listener.Close()
	}
}
