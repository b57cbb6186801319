package state

import "github.com/driftproof/driftproof/internal/net/wire"

// StreamTable has each shard's token and first kept number, as of a snapshot. Ids that were never granted, or
// whose pool was deleted, take no memory where they fill a chunk.
type StreamTable struct {
	chunks []*[chunkSize]streamRow
	count  int
}

// streamRow is zero for a shard that was never used.
type streamRow struct {
	token   wire.Token
	trimmed wire.Seq
}

// Add takes the shard with the next id. It fits Snapshot.OnShard.
func (t *StreamTable) Add(token wire.Token, first wire.Seq) {
	if t.count%chunkSize == 0 {
		t.chunks = append(t.chunks, nil)
	}
	if row, chunk := (streamRow{token, first - 1}), &t.chunks[t.count/chunkSize]; row != (streamRow{}) {
		if *chunk == nil {
			*chunk = new([chunkSize]streamRow)
		}
		(*chunk)[t.count%chunkSize] = row
	}
	t.count++
}

// Of returns zeros for an id that the snapshot does not have.
func (t *StreamTable) Of(id wire.ShardID) (token wire.Token, first wire.Seq) {
	if int(id) >= t.count {
		return 0, 0
	} else if chunk := t.chunks[id/chunkSize]; chunk != nil {
		return chunk[id%chunkSize].token, chunk[id%chunkSize].trimmed + 1
	}
	return 0, 1
}
