package wire

import "tolvera.example/oncopool/internal/platform/transport"

// KindStoreReceipt is a message with a receipt of package storeclient. A coordinator sends it after its writes,
// and the site returns that coordinator's latest one at the start of each stream.
const KindStoreReceipt transport.Kind = 96

// MaxStoreReceiptBytes is far above a receipt for the longest key.
const MaxStoreReceiptBytes = 4096
