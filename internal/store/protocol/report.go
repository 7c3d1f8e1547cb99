package protocol

// KindClientReport is the message with which a client answers a node that refuses to list the directory: a ClientReport in CBOR.
const KindClientReport = 96

// ClientReport is what a client knows about the state in which the store last served. A recovering node compares the disks with it.
type ClientReport struct {
	// ConfirmedWrites is a list of Entry: the client's latest write, and each Reply.LatestChosen of its latest read of the directory.
	ConfirmedWrites []byte
	// RestoreVersion is that of kv.RestoreKey before those writes. A later version has given them up.
	RestoreVersion uint64
	// IsContinuous is set if the process has confirmed a write, and has asked for the directory without a pause since it last
	// got it. Unless the client was cut off, the store has then confirmed nothing later than a few seconds after ConfirmedWrites.
	IsContinuous bool
}
