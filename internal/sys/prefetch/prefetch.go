// Package prefetch asks the processor for memory that will be needed soon. With thousands of clients that each send now and then,
// most of an append's time outside the kernel goes on cache misses. Asked for together, they overlap.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Span is some memory. Nothing uses what fetching it reads, so that needs no lock. The zero value is empty.
type Span struct {
	start unsafe.Pointer
	size  uintptr
}

// Of returns the memory that p points to, or nothing for nil.
func Of[T any](p *T) Span { return Span{unsafe.Pointer(p), unsafe.Sizeof(*p)} }

// Bytes returns the memory of b.
func Bytes(b []byte) Span { return Span{unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))} }

// Behind is Of for a pointer in an interface. It returns nothing for any other value.
func Behind(pointer any) Span {
	v := reflect.ValueOf(pointer)
	if v.Kind() != reflect.Pointer {
		return Span{}
	}
	return Span{v.UnsafePointer(), v.Type().Elem().Size()}
}

// Fetch asks for each of the span's cache lines.
func (s Span) Fetch() {
	if s.start != nil {
		fetch(s.start, s.size)
	}
}
