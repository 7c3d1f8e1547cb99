package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/testbed/fault"
)

// gRPC runs without credentials of its own on streams that already have mutual TLS. That lets a
// site dial out, as in the product, and then serve unary calls on the connection that it opened.

const (
	grpcMethod = "/o/a"
	// A static window turns off the pings that estimate the bandwidth-delay product.
	grpcWindowBytes = 16 << 20
	// Stream workers reuse goroutines whose stacks have grown. A relay's calls last for a site round trip.
	siteWorkerCount, relayWorkerCount = 32, 256
)

// rawCodec passes *[]byte through, so the comparison includes no protobuf.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*message.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}

// streamListener hands established streams to a grpc.Server. It lives as long as the process.
type streamListener chan net.Conn

func (l streamListener) Accept() (net.Conn, error) { return <-l, nil }
func (streamListener) Close() error                { return nil }
func (streamListener) Addr() net.Addr              { return &net.TCPAddr{} }

func startGRPCServer(workerCount uint32, handle func(context.Context, []byte) ([]byte, error)) streamListener {
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(workerCount),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "o", Methods: []grpc.MethodDesc{{
		MethodName: "a",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request []byte
			if err := decode(&request); err != nil {
				return nil, err
			}
			result, err := handle(ctx, request)
			return &result, err
		},
	}}}, nil)
	listener := make(streamListener)
	go server.Serve(listener) //nolint:errcheck // Accept never fails.
	return listener
}

func newGRPCClient(dial func(context.Context, string) (net.Conn, error)) (*grpc.ClientConn, error) {
	client, err := grpc.NewClient("passthrough:///o", grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.WaitForReady(true)), grpc.WithDisableRetry(), grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: redialDelay, Multiplier: 1, MaxDelay: redialDelay}, MinConnectTimeout: 10 * time.Second,
		}))
	if err == nil {
		client.Connect()
	}
	return client, err
}

func dialTLS(ctx context.Context, network *topology, peer config.CoordinatorPeer) (net.Conn, error) {
	socket, err := dialCoordinator(ctx, peer)
	if err != nil {
		return nil, err
	}
	stream := tls.Client(socket, network.Credentials.ClientTLSConfig(peer.Name))
	if err := stream.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return stream, nil
}

// replyChannel passes the one reply of an ask to its handler.
type replyChannel chan []byte

func (c replyChannel) WriteReply(_ uint64, encoded []byte) { c <- encoded }

// watchedConn calls onClose when gRPC closes the stream.
type watchedConn struct {
	net.Conn
	onClose func()
}

func (c watchedConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func serveGRPCSite(ctx context.Context, network *topology, answerRequest site.RequestFunc) error {
	listener := startGRPCServer(siteWorkerCount, func(ctx context.Context, request []byte) ([]byte, error) {
		ask, err := wire.ParseRequest(request)
		if err != nil {
			return nil, err
		}
		replies := make(replyChannel, 1)
		answerRequest(replies, &ask)
		select {
		case reply := <-replies:
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	for _, peer := range network.listOwnRelays() {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(redialDelay) {
				if stream, err := dialTLS(ctx, network, peer); err == nil {
					streamContext, cancel := context.WithCancel(ctx)
					listener <- watchedConn{stream, cancel}
					<-streamContext.Done()
				}
			}
		}()
	}
	return nil
}

type grpcCarrier struct {
	topology *topology
	relay    *relay
	relays   map[string]*grpc.ClientConn // by region
	sites    sync.Map                    // *grpc.ClientConn by site name
}

func startGRPCCoordinator(ctx context.Context, network *topology, siteRelay *relay) (carrier, error) {
	listener, err := net.Listen("tcp", getAddress(network.ownPeer))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	c := &grpcCarrier{topology: network, relay: siteRelay, relays: map[string]*grpc.ClientConn{}}
	entries := startGRPCServer(relayWorkerCount, siteRelay.serveCall)
	go func() {
		for {
			socket, err := transport.Listener{Listener: listener}.Accept()
			if err != nil {
				return
			}
			go func() {
				if err := c.acceptStream(ctx, tls.Server(socket, network.Credentials.ServerTLSConfig()), entries); err != nil {
					network.Logger.Warn("connection rejected", "error", errors.Join(err, socket.Close()))
				}
			}()
		}
	}()
	for region, peer := range network.relays {
		if c.relays[region], err = newGRPCClient(func(ctx context.Context, _ string) (net.Conn, error) {
			stream, err := dialTLS(ctx, network, peer)
			if err != nil {
				return nil, err
			}
			return fault.DelayWrites(stream, network.getRegionRoundTrip(region)), nil
		}); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// acceptStream serves a coordinator's stream, and becomes the client of a site's.
func (c *grpcCarrier) acceptStream(ctx context.Context, stream *tls.Conn, entries streamListener) error {
	if err := stream.HandshakeContext(ctx); err != nil {
		return err
	}
	peer, err := c.topology.Credentials.Identify(stream.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	if peer.Role == transport.RoleCoordinator {
		entries <- stream
		return nil
	}
	unused := make(chan net.Conn, 1)
	unused <- c.topology.wrapSiteStream(stream, peer.Region)
	client, err := newGRPCClient(func(ctx context.Context, _ string) (net.Conn, error) {
		select {
		case conn := <-unused:
			return conn, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	if err != nil {
		return err
	}
	if previous, hasPrevious := c.sites.Swap(peer.Name, client); hasPrevious {
		_ = previous.(*grpc.ClientConn).Close()
	}
	return nil
}

func (c *grpcCarrier) askSites(ctx context.Context, names []string, requestID uint64, encodedAsk []byte, _ bool) {
	for _, name := range names {
		if client, isConnected := c.sites.Load(name); isConnected {
			go func() {
				var reply []byte
				if client.(*grpc.ClientConn).Invoke(ctx, grpcMethod, &encodedAsk, &reply) == nil {
					c.relay.addReply(requestID, name, reply)
				}
			}()
		}
	}
}

func (c *grpcCarrier) callRelay(ctx context.Context, region string, request []byte) (result []byte, err error) {
	err = c.relays[region].Invoke(ctx, grpcMethod, &request, &result)
	return result, err
}
