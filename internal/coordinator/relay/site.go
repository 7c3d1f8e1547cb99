package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	siteCallTimeout = 5 * time.Second
	// uploadQueueTimeout and siteCallTimeout together are below the timeout of a site's upload.
	uploadQueueTimeout = 4 * time.Second
	// maxConcurrentSiteCalls bounds the store calls of one stream.
	maxConcurrentSiteCalls = 8
)

// siteConn is a connection from a site.
type siteConn struct {
	conn *transport.Conn
	// stream is nil until the site has attached. Relay.mutex guards it.
	stream *Stream
}

// AcceptSite returns the handler of a connection from a site. Its store calls end when ctx is done.
func (r *Relay) AcceptSite(ctx context.Context, conn *transport.Conn) transport.Handler {
	opened := &siteConn{conn: conn}
	calls := &SiteCalls{
		Store: r.Store, DefinitionDigest: r.definitionDigest, Site: conn.Peer(),
		AddStream: func(request *wire.AttachRequest) error { return r.addStream(opened, request) },
	}
	callSlots := make(chan struct{}, maxConcurrentSiteCalls)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind == wire.KindGather {
				return fmt.Errorf("site %s sent a gather, which only a coordinator may", conn.Peer().Name)
			}
			now := r.lock()
			defer r.unlock()
			if opened.stream == nil {
				if kind == wire.KindLoading {
					r.machine.RecordLoading(conn.Peer().Name, now)
				}
				return nil
			}
			r.siteMessageCount.Add(1)
			return r.machine.ReceiveFromSite(opened.stream, kind, payload, now)
		},
		OnCall: func(call transport.Call, payload []byte) {
			if call.Kind == wire.KindPing {
				call.Respond(nil)
				return
			}
			if call.Kind == wire.KindReadPause {
				call.Respond(wire.Marshal(r.pauses.getStamp(conn.Peer().Name)))
				return
			}
			if call.Kind == wire.KindStopping {
				r.machine.RecordStopping(conn.Peer().Name, r.lock())
				r.unlock()
				call.Respond(nil)
				return
			}
			if call.Kind == wire.KindAttach {
				r.siteMessageCount.Add(1)
			}
			select {
			case callSlots <- struct{}{}:
			default:
				call.Fail(fmt.Errorf("more than %d concurrent calls", maxConcurrentSiteCalls))
				return
			}
			go func(request []byte) {
				result, err := r.serveSiteCall(ctx, calls, call.Kind, request)
				<-callSlots
				if err != nil {
					call.Fail(err)
					return
				}
				call.Respond(wire.Marshal(result))
			}(append([]byte(nil), payload...))
		},
		OnClose: func(error) {
			now := r.lock()
			defer r.unlock()
			delete(r.attached, opened)
			if opened.stream != nil {
				r.machine.Detach(opened.stream, now)
			}
		},
	}
}

// GetSiteMessageCount counts the sites' calls to attach, and the messages on their streams. It does not block.
func (r *Relay) GetSiteMessageCount() uint64 { return r.siteMessageCount.Load() }

// serveSiteCall saves one catalog part at a time. More would queue on the connections to
// the store until every call times out; see journal/catalog-loading.md.
func (r *Relay) serveSiteCall(ctx context.Context, calls *SiteCalls, kind transport.Kind, payload []byte) (any, error) {
	if kind == wire.KindSavePause {
		return nil, r.pauses.saveStamp(calls.Site.Name, payload)
	}
	recordCall := func(record func(siteName string, now time.Duration)) {
		now := r.lock()
		defer r.unlock()
		record(calls.Site.Name, now)
	}
	recordCall(r.machine.StartSiteCall)
	defer recordCall(r.machine.EndSiteCall)
	if kind == wire.KindUploadCatalog {
		select {
		case r.uploadSlot <- struct{}{}:
			defer func() { <-r.uploadSlot }()
		case <-time.After(uploadQueueTimeout):
			return wire.UploadResult{IsBusy: true}, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, siteCallTimeout)
	defer cancel()
	return calls.Serve(ctx, kind, payload)
}

// SiteCalls serves the calls of one connection from a site. Its only I/O is through Store.
type SiteCalls struct {
	Store            kv.Client
	DefinitionDigest string
	// Site comes from the connection's certificate.
	Site transport.Identity
	// AddStream starts the requests on the connection.
	AddStream func(request *wire.AttachRequest) error
}

// Serve returns the result of one call.
func (c *SiteCalls) Serve(ctx context.Context, kind transport.Kind, payload []byte) (any, error) {
	switch kind {
	case wire.KindAttach:
		var request wire.AttachRequest
		if err := wire.Unmarshal(payload, &request); err != nil {
			return nil, err
		}
		return c.attachSite(ctx, &request)
	case wire.KindRegister:
		var request wire.RegisterRequest
		if err := wire.Unmarshal(payload, &request); err != nil {
			return nil, err
		}
		if err := c.checkDefinition(ctx, request.DefinitionDigest); err != nil {
			return nil, err
		}
		return roster.Register(ctx, c.Store, c.Site, &request)
	case wire.KindUploadCatalog:
		var part wire.CatalogPart
		if err := wire.Unmarshal(payload, &part); err != nil {
			return nil, err
		}
		return wire.UploadResult{}, roster.SaveCatalogPart(ctx, c.Store, c.Site.Name, &part)
	case wire.KindReadRegistration:
		return c.readRecord(ctx)
	case wire.KindReadDefinition:
		return c.readDefinition(ctx, payload)
	case wire.KindReadRegister, wire.KindSwapRegister:
		// A RegisterName decodes as a SwapRequest without version and data.
		var request wire.SwapRequest
		if err := wire.Unmarshal(payload, &request); err != nil {
			return nil, err
		}
		return c.accessRegister(ctx, &request, kind == wire.KindSwapRegister)
	}
	return nil, fmt.Errorf("unknown call of kind %d", kind)
}

func (c *SiteCalls) readRecord(ctx context.Context) (record wire.SiteRecord, err error) {
	if record.Registration, err = roster.ReadRegistration(ctx, c.Store, c.Site.Name); err != nil {
		return record, err
	}
	directory, err := c.Store.SyncDirectory(ctx)
	if err != nil {
		return record, err
	}
	record.StoreRestoreID = directory.Registers[kv.RestoreKey].Version
	record.Definitions, err = definitionstore.GetState(directory)
	return record, err
}

func (c *SiteCalls) readDefinition(ctx context.Context, payload []byte) ([]byte, error) {
	var key wire.DefinitionKey
	if err := wire.Unmarshal(payload, &key); err != nil {
		return nil, err
	}
	directory, err := c.Store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return definitionstore.GetEncoded(directory, key)
}

// checkDefinition accepts any digest once the store holds a definition, which the site then follows by itself.
func (c *SiteCalls) checkDefinition(ctx context.Context, digest string) error {
	if digest == c.DefinitionDigest {
		return nil
	}
	if state, err := definitionstore.ReadState(ctx, c.Store); err != nil || !state.Active.IsZero() {
		return err
	}
	return fmt.Errorf("the site's therapies or vocabulary (digest %.64s) differ from the network's (digest %s)", digest, c.DefinitionDigest)
}

func (c *SiteCalls) attachSite(ctx context.Context, request *wire.AttachRequest) (wire.Registration, error) {
	if err := c.checkDefinition(ctx, request.DefinitionDigest); err != nil {
		return wire.Registration{}, err
	}
	registration, err := roster.ReadRegistration(ctx, c.Store, c.Site.Name)
	switch {
	case err != nil:
	case registration.EvidenceVersion == 0 || registration.HasLeft:
		err = errors.New("the site is not enrolled: it has registered no evidence version, or it has left")
	case request.Incarnation != registration.Incarnation:
		err = fmt.Errorf("incarnation %d is not the registered incarnation %d", request.Incarnation, registration.Incarnation)
	case request.EvidenceVersion != registration.EvidenceVersion:
		err = fmt.Errorf("evidence version %d is not the registered version %d", request.EvidenceVersion, registration.EvidenceVersion)
	default:
		served := registration
		served.BoundExcess = request.BoundExcess
		if err = roster.Confirm(ctx, c.Store, c.Site.Name, &served); err == nil {
			err = c.AddStream(request)
		}
	}
	return registration, err
}

// accessRegister reads or swaps a register in the key space of c.Site, which no other site can reach.
func (c *SiteCalls) accessRegister(ctx context.Context, request *wire.SwapRequest, isSwap bool) (wire.RegisterState, error) {
	if !slices.Contains(wire.RegisterNames, request.Name) || len(request.Data) > wire.MaxRegisterDataBytes {
		return wire.RegisterState{}, fmt.Errorf("a site has the registers %q, each of at most %d bytes", wire.RegisterNames, wire.MaxRegisterDataBytes)
	}
	key := "site/" + c.Site.Name + "/" + request.Name
	var register kv.Register
	var isSwapped bool
	var err error
	if isSwap {
		register, isSwapped, err = c.Store.CompareAndSwap(ctx, key, request.ExpectedVersion, request.Data)
	} else {
		register, err = c.Store.ReadRegister(ctx, key)
	}
	return wire.RegisterState{Version: register.Version, Data: register.Data, IsSwapped: isSwapped}, err
}
