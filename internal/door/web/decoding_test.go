package web

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestARequestOfMillionsOfItemsIsRefusedUndecoded(t *testing.T) {
	const items = 2_300_000
	empty := func(field protowire.Number) []byte {
		return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), nil), items)
	}
	objects := "[" + strings.Repeat("{},", items) + "{}]"
	binary, json := binaryCodec{newDecoding()}.Unmarshal, jsonCodec{decoding: newDecoding()}.Unmarshal
	for i, c := range []struct {
		decode func([]byte, any) error
		data   []byte
		into   any
	}{
		{binary, empty(1), new(pb.SettleRequest)},
		{binary, empty(4), new(pb.ReleaseRequest)},
		{binary, empty(4), new(pb.AcquireRequest)},
		{binary, empty(3), new(pb.ChangeSetsRequest)},
		{binary, empty(8), new(pb.AppendRequest)},
		{binary, protowire.AppendBytes([]byte{batchTag}, empty(7)), new(pb.AppendManyRequest)},
		{json, []byte(`{"leases":` + objects + `}`), new(pb.SettleRequest)},
		{json, []byte(`{"batches":[{"parts":` + objects + `}]}`), new(pb.AppendManyRequest)},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := c.decode(c.data, c.into)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; pb.CodeOf(err) != pb.Code_CODE_INVALID || took > items*8 {
			t.Errorf("request %d, a %T, took %d bytes and gave %v", i, c.into, took, err)
		}
	}
}

func TestItemsCountAgainstTheBudgetForBodies(t *testing.T) {
	budget := &bodyBudget{limit: 1 << 20}
	for parts, fits := range map[int]bool{1000: true, 20_000: false} {
		budget.guard(clock.System{}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if err := chargeDecoded(r.Context(), &pb.AppendRequest{Parts: make([]*pb.Part, parts)}); (err == nil) != fits {
				t.Errorf("%d parts gave %v", parts, err)
			}
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	}
	if used := budget.used; used != 0 {
		t.Errorf("%d bytes are still counted", used)
	}
}
