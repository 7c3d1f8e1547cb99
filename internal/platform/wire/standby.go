package wire

import "tolvera.example/oncopool/internal/platform/transport"

// KindStandbyLease is a call between entries. Its request is a quota.StandbyRequest, and its result a bool.
const KindStandbyLease transport.Kind = 72
