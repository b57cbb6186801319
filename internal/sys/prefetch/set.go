package prefetch

import (
	"reflect"
	"strings"
)

// Set has objects that are used together. It ignores those that it has no room for.
type Set struct {
	n     int
	spans [15]Span
}

// bufferHead is how much of a buffer counts, which is what a small message fills.
const bufferHead = 320

// Add adds what a pointer points to. Each path, such as "in.cipher", names a field below that, whose target is added instead: an object
// for a pointer or an interface, and the start of the buffer for a slice. The empty path is the object itself.
//
// Paths may name another package's private fields, since only addresses are read. It returns those that do not exist.
func (s *Set) Add(pointer any, paths ...string) (missing []string) {
	if len(paths) == 0 {
		paths = []string{""}
	}
	for _, path := range paths {
		switch v := follow(reflect.ValueOf(pointer), path); {
		case v.Kind() == reflect.Slice:
			s.add(Span{v.UnsafePointer(), uintptr(min(v.Cap(), bufferHead))})
		case v.CanAddr():
			s.add(Span{v.Addr().UnsafePointer(), v.Type().Size()})
		default:
			missing = append(missing, path)
		}
	}
	return missing
}

func follow(v reflect.Value, path string) reflect.Value {
	for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if path == "" {
		return v
	}
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	name, rest, _ := strings.Cut(path, ".")
	return follow(v.FieldByName(name), rest)
}

func (s *Set) add(span Span) {
	if s.n < len(s.spans) {
		s.spans[s.n] = span
		s.n++
	}
}

// Fetch loads all of the objects together. It does nothing for nil.
func (s *Set) Fetch() {
	if s != nil {
		for _, span := range s.spans[:s.n] {
			span.Fetch()
		}
	}
}
