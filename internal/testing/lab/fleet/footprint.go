package fleet

import (
	"reflect"

	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// findFootprint notes where the worker's client now has its memory. A real worker has only its own in its cache,
// so a machine fetches each one's while it is busy with the one before.
func (w *worker) findFootprint() {
	w.conn.footprint = prefetch.Set{}
	(*driver.Driver)(reflect.ValueOf(w.client).Elem().FieldByName("driver").UnsafePointer()).Footprint(&w.conn.footprint)
}

// inTurn calls work for each of n items, with the memory of its connection fetched ahead. An item may have none.
func inTurn(n int, connectionOf func(int) *connection, work func(int)) {
	for i := range n {
		prefetch.Of(connectionOf(i)).Fetch()
	}
	for i := range n + 1 {
		if i < n && connectionOf(i) != nil {
			connectionOf(i).footprint.Fetch()
		}
		if i > 0 {
			work(i - 1)
		}
	}
}
