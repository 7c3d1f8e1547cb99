package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/testbed/fault"
)

// Each relay embeds a broker. Entries connect to every region's broker themselves,
// which takes one broker hop fewer than routes, gateways or leaf nodes.

const (
	relaySubject     = "relay"
	broadcastSubject = "all"
	sitePrefix       = "s."
	// replyPrefix and a coordinator's name form its one reply subject. Unlike an inbox
	// per request, that subject stays in the broker's cache of subscription matches.
	replyPrefix        = "r."
	brokerStartTimeout = 10 * time.Second
)

// connProvider implements nats.CustomDialer and nats.InProcessConnProvider.
type connProvider func() (net.Conn, error)

func (p connProvider) Dial(_, _ string) (net.Conn, error) { return p() }
func (p connProvider) InProcessConn() (net.Conn, error)   { return p() }

// connectBroker returns a connection to the broker of peer, whose streams pass through wrapStream.
// It is in-process if peer is this node, whose broker is ownBroker, and has mutual TLS otherwise.
func connectBroker(ctx context.Context, network *topology, peer config.CoordinatorPeer, ownBroker *server.Server, wrapStream func(net.Conn) net.Conn) (*nats.Conn, error) {
	isLocal := peer.Name == network.self.Name
	provider := connProvider(func() (stream net.Conn, err error) {
		if isLocal {
			stream, err = ownBroker.InProcessConn()
		} else {
			stream, err = dialCoordinator(ctx, peer)
		}
		if err != nil {
			return nil, err
		}
		return wrapStream(stream), nil
	})
	options := []nats.Option{
		nats.RetryOnFailedConnect(true), nats.MaxReconnects(-1), nats.ReconnectWait(redialDelay), nats.ReconnectJitter(0, 0),
		nats.Timeout(brokerStartTimeout), nats.SkipSubjectValidation(), nats.FlusherTimeout(0),
	}
	if isLocal {
		return nats.Connect("", append(options, nats.InProcessServer(provider))...)
	}
	return nats.Connect(getAddress(peer), append(options, nats.SetCustomDialer(provider), nats.Secure(network.Credentials.ClientTLSConfig(peer.Name)))...)
}

// replyPublisher publishes the ask id, the site's name and the reply. The name
// is not authenticated, which spares the broker a permission check per message.
type replyPublisher struct {
	conn              *nats.Conn
	subject, siteName string
}

func (p *replyPublisher) WriteReply(requestID uint64, encoded []byte) {
	message := varint.AppendBytes(binary.AppendUvarint(make([]byte, 0, 256), requestID), []byte(p.siteName))
	_ = p.conn.Publish(p.subject, append(message, encoded...)) // The relay asks again.
}

func serveNATSSite(ctx context.Context, network *topology, answerRequest site.RequestFunc) error {
	for _, peer := range network.listOwnRelays() {
		conn, err := connectBroker(ctx, network, peer, nil, func(stream net.Conn) net.Conn { return stream })
		if err != nil {
			return err
		}
		for _, subject := range []string{broadcastSubject, sitePrefix + network.self.Name} {
			if _, err := conn.Subscribe(subject, func(message *nats.Msg) {
				if ask, err := wire.ParseRequest(message.Data); err == nil {
					answerRequest(&replyPublisher{conn, message.Reply, network.self.Name}, &ask)
				}
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

type natsCarrier struct {
	replySubject string
	// relays is by region. sites is a relay's connection to its own broker, with the injected site round trip.
	relays map[string]*nats.Conn
	sites  *nats.Conn
}

func startBroker(network *topology) (*server.Server, error) {
	port, err := strconv.Atoi(getPort(network.ownPeer))
	if err != nil {
		return nil, err
	}
	broker, err := server.NewServer(&server.Options{
		Host: listenHost, Port: port, NoLog: true, NoSigs: true, NoSystemAccount: true,
		TLSConfig: network.Credentials.ServerTLSConfig(), TLSVerify: true, TLSTimeout: brokerStartTimeout.Seconds(), AuthTimeout: brokerStartTimeout.Seconds(),
	})
	if err != nil {
		return nil, err
	}
	broker.Start()
	if !broker.ReadyForConnections(brokerStartTimeout) {
		return nil, fmt.Errorf("the broker does not listen on %s after %v", getAddress(network.ownPeer), brokerStartTimeout)
	}
	return broker, nil
}

func startNATSCoordinator(ctx context.Context, network *topology, siteRelay *relay) (carrier, error) {
	var broker *server.Server
	var err error
	if slices.Contains(network.listOwnRelays(), network.ownPeer) {
		if broker, err = startBroker(network); err != nil {
			return nil, err
		}
	}
	c := &natsCarrier{replySubject: replyPrefix + network.self.Name, relays: map[string]*nats.Conn{}}
	for region, peer := range network.relays {
		isOwnRelay := peer == network.ownPeer
		c.relays[region], err = connectBroker(ctx, network, peer, broker, func(stream net.Conn) net.Conn {
			return fault.DelayWrites(stream, network.getRegionRoundTrip(region))
		})
		if err == nil && isOwnRelay {
			_, err = c.relays[region].Subscribe(relaySubject, func(message *nats.Msg) { go serveRelayMessage(ctx, siteRelay, message) })
		}
		if err == nil && isOwnRelay {
			c.sites, err = connectBroker(ctx, network, peer, broker, func(stream net.Conn) net.Conn { return network.wrapSiteStream(stream, region) })
			if err == nil {
				_, err = c.sites.Subscribe(c.replySubject, func(message *nats.Msg) {
					reader := varint.NewReader(message.Data)
					siteRelay.addReply(reader.ReadUint(), string(reader.ReadBytes()), reader.ReadRest())
				})
			}
		}
		if err != nil {
			return nil, fmt.Errorf("connect to the broker of %s: %w", peer.Name, err)
		}
	}
	return c, nil
}

func serveRelayMessage(ctx context.Context, siteRelay *relay, message *nats.Msg) {
	if result, err := siteRelay.serveCall(ctx, message.Data); err == nil {
		_ = message.Respond(result) // The entry closes the gather without this region.
	}
}

// askSites publishes once for the whole region, and addresses only the late sites by name.
func (c *natsCarrier) askSites(_ context.Context, names []string, _ uint64, encodedAsk []byte, isRepeat bool) {
	// After a failure the sites are late, and are asked again.
	if !isRepeat && len(names) > 1 {
		_ = c.sites.PublishRequest(broadcastSubject, c.replySubject, encodedAsk)
		return
	}
	for _, name := range names {
		_ = c.sites.PublishRequest(sitePrefix+name, c.replySubject, encodedAsk)
	}
}

func (c *natsCarrier) callRelay(ctx context.Context, region string, request []byte) ([]byte, error) {
	message, err := c.relays[region].RequestWithContext(ctx, relaySubject, request)
	if err != nil {
		return nil, err
	}
	return message.Data, nil
}
