package source

import (
	"encoding/binary"
	"math"
	"slices"
)

var (
	kinds = [...]string{"ARRIVED", "DEPARTED", "LOADED", "UNLOADED", "SORTED", "CUSTOMS_HOLD", "OUT_FOR_DELIVERY", "DELIVERED"}
	hubs  = [...]string{"NLRTM", "DEHAM", "USLAX", "SGSIN", "CNSHA", "BEANR", "GBFXT", "USMEM", "AEJEA", "KRPUS", "PLGDN", "BRSSZ"}
)

// The fields of a scan, in order. Only ship and dest are the same throughout a stream.
const (
	fieldShip = iota
	fieldDest
	fieldTime
	fieldType
	fieldHub
	fieldDevice
	fieldLat
	fieldLon
	fieldGrams
	fieldOperator
	fieldTemp
	fieldPrevious // opens a nested scan, so that a large record is as varied as a small one
)

const (
	smallestScan = len(`{"scan":"0123456789abcdef"}`)
	longestField = len(`,"prev":{"scan":"0123456789abcdef"`)
)

// AppendPayload appends event n of a shard. It does not allocate once dst has grown.
func (s *Source) AppendPayload(dst []byte, shard uint32, n uint64) []byte {
	r := s.random(forPayload, shard, n)
	p := s.traffic.Payload
	z := math.Sqrt2 * math.Erfinv(2*r.uniform()-1)
	size := int(max(1, min(math.Round(float64(p.Median)*math.Exp(s.sigma*z)), float64(p.Max))))
	end := len(dst) + size
	dst = slices.Grow(dst, size+longestField)
	switch {
	case s.traffic.Incompressible:
		for len(dst) < end {
			dst = binary.LittleEndian.AppendUint64(dst, r.next())
		}
	case size < smallestScan:
		dst = appendID(appendID(dst, r.next()), r.next())
	default:
		dst = appendScan(dst, end, shard, r)
	}
	return dst[:end]
}

// appendScan appends a JSON object that ends exactly at end.
func appendScan(b []byte, end int, shard uint32, r random) []byte {
	b = append(appendID(append(b, `{"scan":"`...), r.next()), '"')
	open := 1
	for field := 0; ; field++ {
		longer, opened := appendField(b, field, shard, r.next()), open
		if field == fieldPrevious {
			opened++
			field = fieldDest // a nested scan does not repeat what the stream has in common
		}
		if len(longer)+opened > end {
			break
		}
		b, open = longer, opened
	}
	const filler = `,"ref":""`
	if end-len(b)-open >= len(filler) {
		b = appendID(appendID(append(b, filler[:len(filler)-1]...), r.next()), r.next())
		b = append(b[:end-open-1], '"')
	}
	for len(b) < end-open {
		b = append(b, ' ')
	}
	for range open {
		b = append(b, '}')
	}
	return b
}

func appendField(b []byte, field int, shard uint32, x uint64) []byte {
	switch field {
	case fieldShip:
		return append(append5(append5(append(b, `,"ship":"SH`...), uint64(shard)/1e5), uint64(shard)%1e5), '"')
	case fieldDest:
		return append(append(append(b, `,"dest":"`...), hubs[shard%uint32(len(hubs))]...), '"')
	case fieldTime:
		return append5(append(b, `,"ts":17990000`...), below(x, 100_000))
	case fieldType:
		return append(append(append(b, `,"type":"`...), kinds[x%uint64(len(kinds))]...), '"')
	case fieldHub:
		return append(append(append(b, `,"hub":"`...), hubs[x%uint64(len(hubs))]...), '"')
	case fieldDevice:
		return append(append5(append(b, `,"device":"HH-`...), below(x, 50_000)), '"')
	case fieldLat:
		return appendDegrees(append(b, `,"lat":`...), x, 60)
	case fieldLon:
		return appendDegrees(append(b, `,"lon":`...), x, 180)
	case fieldGrams:
		return append5(append(b, `,"grams":`...), 10_000+below(x, 90_000))
	case fieldOperator:
		return append(append5(append(b, `,"operator":"u`...), below(x, 20_000)), '"')
	case fieldTemp:
		if x&2 == 0 {
			return b
		}
		return appendSigned(append(b, `,"temp_c":`...), x, 20)
	default:
		return append(appendID(append(b, `,"prev":{"scan":"`...), x), '"')
	}
}

// appendID appends 16 hexadecimal digits.
func appendID(b []byte, x uint64) []byte {
	const nibbles, ones = 0x0f0f0f0f0f0f0f0f, 0x0101010101010101
	for _, v := range [2]uint64{x & nibbles, x >> 4 & nibbles} {
		letters := (v + 6*ones) >> 4 & ones // 1 in each byte that is 10 or more
		b = binary.LittleEndian.AppendUint64(b, v+'0'*ones+letters*('a'-'0'-10))
	}
	return b
}

// append5 appends a number below 100,000 as five digits.
func append5(b []byte, x uint64) []byte {
	v := uint32(x)
	return append(b, byte('0'+v/1e4), byte('0'+v/1e3%10), byte('0'+v/100%10), byte('0'+v/10%10), byte('0'+v%10))
}

// appendSigned appends a whole number whose size is below limit, which is at most 1,000.
func appendSigned(b []byte, x, limit uint64) []byte {
	if x&1 == 0 {
		b = append(b, '-')
	}
	v := below(x, limit)
	if v >= 100 {
		b = append(b, byte('0'+v/100))
	}
	if v >= 10 {
		b = append(b, byte('0'+v/10%10))
	}
	return append(b, byte('0'+v%10))
}

func appendDegrees(b []byte, x, limit uint64) []byte {
	return append5(append(appendSigned(b, x, limit), '.'), below(x<<24, 100_000))
}
