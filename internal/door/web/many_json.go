package web

import (
	"bytes"
	"encoding/base64"
	"math"

	"github.com/driftproof/driftproof/internal/pb"
)

// manyJSON reads an AppendManyRequest as JSON writers usually spell it, several times faster than protojson does.
// Its methods return false for whatever is unusual or wrong, which is then left to protojson.
type manyJSON struct {
	rest    []byte
	decoded []byte // the events and cursors, which point into it
}

func parseManyJSON(data []byte, req *pb.AppendManyRequest) bool {
	p := &manyJSON{rest: data, decoded: make([]byte, 0, base64.StdEncoding.DecodedLen(len(data)))}
	ok := p.object(func(name []byte) (field uint, ok bool) {
		switch string(name) {
		case "session":
			req.Session = new(pb.Session)
			return 1, p.session(req.Session)
		case "batches":
			return 2, p.list('[', ']', func() bool {
				req.Batches = append(req.Batches, new(pb.Batch))
				return len(req.Batches) <= maxBatches && p.batch(req.Batches[len(req.Batches)-1])
			})
		}
		return 0, false
	})
	p.skipSpace()
	return ok && len(p.rest) == 0 || len(req.Batches) > maxBatches // which is refused, so the rest need not be read
}

func (p *manyJSON) session(s *pb.Session) bool {
	return p.object(func(name []byte) (field uint, ok bool) {
		switch string(name) {
		case "secret":
			return 1, p.number(&s.Secret)
		case "opened":
			return 2, p.number(&s.Opened)
		}
		return 0, false
	})
}

func (p *manyJSON) batch(b *pb.Batch) bool {
	return p.object(func(name []byte) (field uint, ok bool) {
		switch string(name) {
		case "shardId", "shard_id":
			var id uint64
			ok = p.number(&id) && id <= math.MaxUint32
			b.ShardId = new(uint32(id))
			return 1, ok
		case "token":
			return 2, p.number(&b.Token)
		case "seq":
			return 3, p.number(&b.Seq)
		case "events":
			return 4, p.list('[', ']', func() bool {
				b.Events = append(b.Events, nil)
				return p.base64(&b.Events[len(b.Events)-1])
			})
		case "cursor":
			return 5, p.base64(&b.Cursor)
		}
		return 0, false
	})
}

// object has value read each member, and say which field it was, so that none comes twice.
func (p *manyJSON) object(value func(name []byte) (field uint, ok bool)) bool {
	var seen uint
	return p.list('{', '}', func() bool {
		name, ok := p.quoted()
		if !ok || !p.take(':') {
			return false
		}
		field, ok := value(name)
		seen ^= 1 << field
		return ok && seen&(1<<field) != 0
	})
}

func (p *manyJSON) list(opening, closing byte, item func() bool) bool {
	if !p.take(opening) {
		return false
	}
	for first := true; !p.take(closing); first = false {
		if !first && !p.take(',') || !item() {
			return false
		}
	}
	return true
}

func (p *manyJSON) skipSpace() {
	for len(p.rest) > 0 && (p.rest[0] == ' ' || p.rest[0] == '\n' || p.rest[0] == '\t' || p.rest[0] == '\r') {
		p.rest = p.rest[1:]
	}
}

func (p *manyJSON) take(c byte) bool {
	if p.skipSpace(); len(p.rest) == 0 || p.rest[0] != c {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

// quoted knows no escapes. A string that has one is no name or base64, and so fails later.
func (p *manyJSON) quoted() (text []byte, ok bool) {
	if ok = p.take('"'); ok {
		text, p.rest, ok = bytes.Cut(p.rest, []byte{'"'})
	}
	return text, ok
}

func (p *manyJSON) number(n *uint64) bool {
	quoted, digits := p.take('"'), 0
	for *n = 0; digits < len(p.rest) && p.rest[digits]-'0' <= 9; digits++ {
		digit := uint64(p.rest[digits] - '0')
		if *n > (math.MaxUint64-digit)/10 || digits > 0 && *n == 0 {
			return false
		}
		*n = *n*10 + digit
	}
	if p.rest = p.rest[digits:]; quoted {
		return digits > 0 && bytes.HasPrefix(p.rest, []byte{'"'}) && p.take('"')
	}
	return digits > 0
}

func (p *manyJSON) base64(value *[]byte) bool {
	text, ok := p.quoted()
	start := len(p.decoded)
	var err error
	p.decoded, err = base64.StdEncoding.AppendDecode(p.decoded, text)
	*value = p.decoded[start:]
	return ok && err == nil && base64.StdEncoding.EncodedLen(len(*value)) == len(text) // or the decoder skipped line feeds
}
