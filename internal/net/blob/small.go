package blob

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// FetchSmall gets many small blobs in one round trip. Those that do not come are nil: use Fetch to get one, or to learn why.
func (e *Exchange) FetchSmall(ctx context.Context, from *pb.Member, names []string) [][]byte {
	blobs, total := make([][]byte, len(names)), 0
	_ = e.client.Do(ctx, from, rpc.Call{Type: typeSmall, Request: []byte(strings.Join(names, "\n")),
		Frame: func(_ *rpc.Conn, _ wire.Type, piece []byte) error {
			i, blob, err := wire.SplitID(piece)
			if total += len(blob); err != nil || i >= uint64(len(blobs)) || total > smallBytes+rangeBytes {
				return fmt.Errorf("%w: it sent what was not asked for", wire.ErrGarbled)
			}
			blobs[i] = bytes.Clone(blob)
			return nil
		}})
	return blobs
}

// sendSmall leaves out the blobs that it cannot read, and those that do not fit in buf.
func (e *Exchange) sendSmall(ctx context.Context, names []string, buf []byte, send func(...[]byte) error) (err error) {
	for i, total := 0, 0; i < len(names) && total < smallBytes && err == nil && ctx.Err() == nil; i++ {
		src, done, missing := e.open(ctx, names[i])
		if missing != nil {
			continue
		}
		n, _ := src.ReadAt(buf, 0)
		if done(); int64(n) == src.Size() {
			total, err = total+n, send(wire.AppendID(nil, uint64(i)), buf[:n])
		}
	}
	return err
}
