package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The function's plan is kept by the server, also behind a pooler that cannot keep a prepared statement.
// FOR SHARE has a change of owner wait for the appends under way.
const postgresSchema = `
CREATE TABLE owners (shard int PRIMARY KEY, token bigint NOT NULL);
CREATE TABLE events (shard int, seq int, payload bytea NOT NULL, PRIMARY KEY (shard, seq));
CREATE FUNCTION append(int[], int[], bytea[], bigint) RETURNS int LANGUAGE plpgsql AS $$
DECLARE stored int;
BEGIN
  INSERT INTO events SELECT e.* FROM unnest($1, $2, $3) e(shard, seq, payload)
    JOIN owners o USING (shard) WHERE o.token = $4 FOR SHARE OF o;
  GET DIAGNOSTICS stored = ROW_COUNT;
  RETURN stored;
END $$;
INSERT INTO owners SELECT generate_series(0, %d), 1;
ANALYZE owners`

// postgresCluster writes a batch as one statement, which inserts each event whose shard's token is unchanged.
type postgresCluster struct {
	*site
	batchers
	addrs   []string
	tls     *tls.Config
	primary atomic.Int32
	// pooler is PgBouncer's address, if the workers connect through it.
	pooler  string
	admin   *pgx.Conn // to the primary
	writers []postgresWriter
}

type postgresWriter struct {
	conn *pgx.Conn

	// These are reused from one batch to the next.
	shards, seqs []int32
	payloads     [][]byte
	bytes        []byte
}

func startPostgres(ctx context.Context, s *site) (cluster, error) {
	return startPostgresCluster(ctx, s, false)
}

func startPooledPostgres(ctx context.Context, s *site) (cluster, error) {
	return startPostgresCluster(ctx, s, true)
}

func startPostgresCluster(ctx context.Context, s *site, pooled bool) (_ cluster, err error) {
	p := &postgresCluster{site: s, writers: make([]postgresWriter, s.conns)}
	if err := p.startServers(ctx, pooled); err != nil {
		return nil, err
	}
	if _, err := p.admin.Exec(ctx, fmt.Sprintf(postgresSchema, s.shards-1)); err != nil {
		return nil, err
	}
	p.batchers = startBatchers(ctx, s, p.write)
	return p, s.eachConn(func(conn int) error {
		return p.write(ctx, conn, nil) // this connects, and has the server load the function
	})
}

// dial returns a connection that ends with the server.
func (p *postgresCluster) dial(ctx context.Context, addr string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig("postgres://postgres@" + addr + "/postgres?sslmode=require")
	if err != nil {
		return nil, err
	}
	if config.TLSConfig = p.tls; addr == p.pooler {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	return pgx.ConnectConfig(ctx, config)
}

// connect gives a writer a connection, unless it has one that works.
func (p *postgresCluster) connect(ctx context.Context, w *postgresWriter) (err error) {
	if w.conn == nil || w.conn.IsClosed() {
		addr := p.pooler
		if addr == "" {
			addr = p.addrs[p.primary.Load()]
		}
		w.conn, err = p.dial(ctx, addr)
	}
	return err
}

// write needs no short timeout, since the death of the primary closes the connection. A cancelled commit
// would be visible before a standby had it.
func (p *postgresCluster) write(ctx context.Context, conn int, events []event) error {
	w := &p.writers[conn]
	w.shards, w.seqs, w.payloads, w.bytes = w.shards[:0], w.seqs[:0], w.payloads[:0], w.bytes[:0]
	for _, e := range events {
		from := len(w.bytes)
		w.bytes = p.appendPayload(w.bytes, e)
		w.shards, w.seqs, w.payloads = append(w.shards, int32(e.shard)), append(w.seqs, int32(e.seq)), append(w.payloads, w.bytes[from:])
	}
	tries := 0
	return retry(ctx, patience, func(ctx context.Context) error {
		if err := p.connect(ctx, w); err != nil {
			return err
		}
		const token, uniqueViolation = 1, "23505"
		var stored int
		tries++
		err := w.conn.QueryRow(ctx, "SELECT append($1, $2, $3, $4)", w.shards, w.seqs, w.payloads, token).Scan(&stored)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == uniqueViolation {
			if tries == 1 {
				p.fail(err)
			}
			return nil // an earlier try was stored
		}
		if err == nil && stored != len(events) {
			return errFenced
		}
		return err
	})
}

func (p *postgresCluster) read(ctx context.Context, shard uint32) ([][]byte, error) {
	rows, _ := p.admin.Query(ctx, "SELECT payload FROM events WHERE shard = $1 ORDER BY seq", shard) // rows has the error
	return pgx.CollectRows(rows, pgx.RowTo[[]byte])
}

func (p *postgresCluster) appendStale(ctx context.Context) error {
	if _, err := p.admin.Exec(ctx, "UPDATE owners SET token = token + 1 WHERE shard = $1", hotShard); err != nil {
		return err
	}
	return p.write(ctx, 0, []event{{shard: hotShard}})
}

func (p *postgresCluster) stored(ctx context.Context) (events int64, err error) {
	err = p.admin.QueryRow(ctx, "SELECT count(*) FROM events").Scan(&events)
	return events, err
}

// await asks a server a question until it says yes.
func await(ctx context.Context, conn *pgx.Conn, question string) error {
	for ; ; time.Sleep(2 * time.Millisecond) {
		var yes bool
		if err := conn.QueryRow(ctx, question).Scan(&yes); err != nil || yes {
			return err
		}
	}
}
