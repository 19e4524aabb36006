package peer

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// Service is a set of named handlers. The zero value is empty.
type Service struct {
	desc  grpc.ServiceDesc
	names []string
}

// reserve panics if a name is taken. gRPC would let the later handler answer the earlier one's callers.
func (s *Service) reserve(name string) {
	if slices.Contains(s.names, name) {
		panic("peer: two calls are named " + name)
	}
	s.names = append(s.names, name)
}

// Handle adds a call. The caller gets the text of an error.
func (s *Service) Handle(name string, fn func(ctx context.Context, h Header, req []byte) ([]byte, error)) {
	s.reserve(name)
	s.desc.Methods = append(s.desc.Methods, grpc.MethodDesc{
		MethodName: name,
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var req []byte
			if err := decode(&req); err != nil {
				return nil, err
			}
			resp, err := fn(ctx, headerOf(ctx), req)
			return &resp, err
		},
	})
}

// HandleStream adds a stream, which ends when fn returns.
func (s *Service) HandleStream(name string, fn func(ctx context.Context, h Header, stream *Stream) error) {
	s.reserve(name)
	s.desc.Streams = append(s.desc.Streams, grpc.StreamDesc{
		StreamName: name, ClientStreams: true, ServerStreams: true,
		Handler: func(_ any, raw grpc.ServerStream) error {
			stream := &Stream{raw: raw, explain: func(err error) error { return err }, close: func() {}}
			return fn(raw.Context(), headerOf(raw.Context()), stream)
		},
	})
}

// Serve answers on l until stop is called, which also waits for the handlers.
// Call it once, after the last handler has been added.
func (s *Service) Serve(l net.Listener, conf *tls.Config) (stop func()) {
	if !slices.Contains(s.names, pingMethod) {
		s.Handle(pingMethod, func(context.Context, Header, []byte) ([]byte, error) { return nil, nil })
	}
	s.desc.ServiceName = service
	server := grpc.NewServer(
		grpc.Creds(newCredentials(conf)),
		grpc.WriteBufferSize(writeBufferBytes), grpc.ReadBufferSize(0),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.MaxRecvMsgSize(MaxMessage), grpc.MaxSendMsgSize(MaxMessage),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(3*time.Second), // Stop waits for unfinished handshakes
		// Only to collect the connections of callers that vanished.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 10 * time.Second}),
	)
	server.RegisterService(&s.desc, nil)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = server.Serve(l) // fails only once l is closed
	}()
	return func() {
		server.Stop()
		<-done
	}
}
