package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/driftproof/driftproof/internal/net/security"
)

// postgresConfig has a commit wait until the primary and either standby have synced it.
const postgresConfig = `
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = %d
ssl = on
ssl_cert_file = '%s'
ssl_key_file = '%s'
shared_buffers = 8GB
wal_buffers = 64MB
max_wal_size = 16GB
wal_keep_size = 16GB
checkpoint_timeout = 30min
wal_retrieve_retry_interval = 10ms
random_page_cost = 1.1
plan_cache_mode = force_generic_plan
jit = off
`

// poolerConfig is shared by all of PgBouncer's processes, each of which uses one core.
const poolerConfig = `[databases]
postgres = host=127.0.0.1 port=%s user=postgres
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
so_reuseport = 1
listen_backlog = 4096
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = %d
min_pool_size = %[3]d
max_client_conn = %d
server_login_retry = 0
client_tls_sslmode = require
client_tls_cert_file = %s
client_tls_key_file = %s
log_connections = 0
log_disconnections = 0
`

// nobody is the user that runs PostgreSQL and PgBouncer in the place of root, which they refuse.
const nobody = 65534

func (p *postgresCluster) command(program string, args ...string) *exec.Cmd {
	if id := strconv.Itoa(nobody); os.Geteuid() == 0 {
		program, args = "setpriv", append([]string{"--reuid", id, "--regid", id, "--clear-groups", "--pdeathsig", "KILL", program}, args...)
	}
	cmd := exec.Command(program, args...)
	cmd.Dir = p.dir
	return cmd
}

// handOver gives the site's files to the user that runs the servers.
func (p *postgresCluster) handOver() error {
	if os.Geteuid() != 0 {
		return nil
	}
	return filepath.WalkDir(p.dir, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Lchown(path, nobody, nobody))
	})
}

func portOf(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return port
}

func (p *postgresCluster) serverDir(i int) string { return filepath.Join(p.dir, strconv.Itoa(i)) }

// following returns the setting with which a standby follows a server.
func (p *postgresCluster) following(server int) string {
	return fmt.Sprintf("primary_conninfo = 'host=%s port=%s user=postgres sslmode=require'", loopback, portOf(p.addrs[server]))
}

// startServers starts a primary and two standbys, from copies of one new database.
func (p *postgresCluster) startServers(ctx context.Context, pooled bool) (err error) {
	var spare []string
	if p.addrs, spare, err = p.addresses(); err != nil {
		return err
	}
	var files security.Files
	if files, p.tls, err = p.certify(); err != nil {
		return err
	}
	backends := p.conns
	if pooled {
		p.pooler, backends = spare[0], p.Poolers*p.PoolSize
	}
	if err := p.createServers(fmt.Sprintf(postgresConfig, backends+100, files.Cert, files.Key)); err != nil {
		return err
	}
	for i, addr := range p.addrs {
		if err := p.spawn(p.command(filepath.Join(p.PostgresBin, "postgres"), "-D", p.serverDir(i), "-p", portOf(addr))); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = retry(ctx, requestTimeout, func(ctx context.Context) (err error) {
		p.admin, err = p.dial(ctx, p.addrs[0])
		return err
	})
	if err == nil {
		err = await(ctx, p.admin, "SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'")
	}
	if err == nil && pooled {
		err = p.configurePoolers()
	}
	for i := 0; err == nil && pooled && i < p.Poolers; i++ {
		err = p.spawn(p.command("pgbouncer", "pgbouncer.ini"))
	}
	return err
}

func (p *postgresCluster) createServers(settings string) error {
	if err := p.handOver(); err != nil {
		return err
	}
	initdb := p.command(filepath.Join(p.PostgresBin, "initdb"), "--no-sync", "--no-locale", "-A", "trust", "-U", "postgres", p.serverDir(0))
	if out, err := initdb.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w: %s", err, out)
	}
	for i := servers - 1; i >= 0; i-- {
		dir, own := p.serverDir(i), settings
		if i > 0 {
			own += p.following(0) + "\n"
			if err := errors.Join(exec.Command("cp", "-a", p.serverDir(0), dir).Run(), os.WriteFile(filepath.Join(dir, "standby.signal"), nil, 0o600)); err != nil {
				return err
			}
		}
		if err := errors.Join(os.WriteFile(filepath.Join(dir, "postgresql.conf"), []byte(own), 0o600), p.prepareWAL(dir)); err != nil {
			return err
		}
	}
	return p.handOver()
}

// prepareWAL makes the log's next files. A server that has run for a while reuses old ones, whereas a new one
// would stop its commits to fill each with zeros.
func (p *postgresCluster) prepareWAL(dir string) error {
	const segmentMiB, firstUnused, perLog = 16, 2, 256
	zeros := make([]byte, segmentMiB<<20)
	for segment := firstUnused; segment < firstUnused+p.PostgresWAL/segmentMiB; segment++ {
		if err := os.WriteFile(filepath.Join(dir, "pg_wal", fmt.Sprintf("%08X%08X%08X", 1, segment/perLog, segment%perLog)), zeros, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// configurePoolers points PgBouncer at the primary, and has those of its processes that run take note.
func (p *postgresCluster) configurePoolers() error {
	files := security.FilesIn(filepath.Join(p.dir, "tls"))
	config := fmt.Appendf(nil, poolerConfig, portOf(p.addrs[p.primary.Load()]), portOf(p.pooler), p.PoolSize, 2*p.conns, files.Cert, files.Key)
	err := os.WriteFile(filepath.Join(p.dir, "pgbouncer.ini"), config, 0o644)
	for _, pooler := range p.processes[servers:] {
		err = errors.Join(err, pooler.Signal(syscall.SIGHUP))
	}
	return err
}

// killLeader also does the failover, which PostgreSQL leaves to other software. It needs no time to notice the
// failure, so the wait that it gives is a lower bound. It promotes the standby that has received more.
func (p *postgresCluster) killLeader(ctx context.Context) (err error) {
	var standbys [servers]*pgx.Conn
	for i := 1; i < servers; i++ {
		if standbys[i], err = p.dial(ctx, p.addrs[i]); err != nil {
			return err
		}
	}
	killFamily(p.processes[0])
	var received [servers]int64
	for i := 1; i < servers; i++ {
		if err := await(ctx, standbys[i], "SELECT count(*) = 0 FROM pg_stat_wal_receiver WHERE status = 'streaming'"); err != nil {
			return err
		}
		if err := standbys[i].QueryRow(ctx, "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint").Scan(&received[i]); err != nil {
			return err
		}
	}
	next, other := 1, 2
	if received[other] > received[next] {
		next, other = other, next
	}
	p.admin = standbys[next]
	_, promoting := p.admin.Exec(ctx, "SELECT pg_promote(false)")
	if err := errors.Join(promoting, await(ctx, p.admin, "SELECT NOT pg_is_in_recovery()")); err != nil {
		return err
	}
	for _, statement := range []string{"ALTER SYSTEM SET " + p.following(next), "SELECT pg_reload_conf()"} {
		if _, err := standbys[other].Exec(ctx, statement); err != nil {
			return err
		}
	}
	if p.primary.Store(int32(next)); p.pooler != "" {
		return p.configurePoolers()
	}
	return nil
}
