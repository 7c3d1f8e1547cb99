package audit

import (
	"time"

	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/varint"
)

// ReadLog calls visit for each event that a Log wrote to directory, oldest
// first. It returns the paths of segments with a damaged end.
func ReadLog(directory string, visit func(*Event) error) (damagedPaths []string, err error) {
	var parser logParser
	return segment.Read(directory, func(payload []byte) error { return parser.parseFrame(payload, visit) })
}

type logParser struct {
	time       time.Time
	requesters []string
	releases   []Release
}

func (p *logParser) parseFrame(payload []byte, visit func(*Event) error) error {
	reader := varint.NewReader(payload)
	var event Event
	for reader.Len() > 0 {
		event = Event{Request: Request{Time: p.time}}
		switch reader.ReadUint() {
		case tagReset:
			*p = logParser{}
		case tagTime:
			p.time = time.UnixMilli(reader.ReadInt())
		case tagRequester:
			p.requesters = append(p.requesters, string(reader.ReadBytes()))
		case tagRelease:
			p.releases = append(p.releases, readRelease(&reader))
		case tagReplay:
			requesterIndex, releaseIndex := reader.ReadUint(), reader.ReadUint()
			if requesterIndex >= uint64(len(p.requesters)) || releaseIndex >= uint64(len(p.releases)) {
				return varint.ErrMalformed
			}
			event.Kind, event.QueryHash = KindReplay, readHash(&reader)
			event.Requester, event.Release = p.requesters[requesterIndex], p.releases[releaseIndex]
		case tagAction:
			event.Kind, event.Action = KindAction, string(reader.ReadBytes())
		default:
			return varint.ErrMalformed
		}
		if event.Kind != "" && getReadError(&reader) == nil {
			if err := visit(&event); err != nil {
				return err
			}
		}
	}
	return reader.Finish()
}
