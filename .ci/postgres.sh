# shellcheck shell=bash
# Source this file to start an empty PostgreSQL server, from Debian's postgresql package, on a
# socket in a temporary folder. It exports DRIFTPROOF_TEST_POSTGRES. Call stop_postgres afterward.

postgres_bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
postgres_dir=$(mktemp -d)
postgres_as=()
if [ "$(id -u)" = 0 ]; then # the server does not run as root
  chown postgres "$postgres_dir"
  postgres_as=(runuser -u postgres --)
fi
export DRIFTPROOF_TEST_POSTGRES="host=$postgres_dir user=test dbname=postgres"

postgres_run() { (cd "$postgres_dir" && "${postgres_as[@]}" "$postgres_bin/$1" -D "$postgres_dir/data" "${@:2}" >/dev/null); }

stop_postgres() {
  postgres_run pg_ctl -m immediate stop || true
  rm -rf "$postgres_dir"
}

if ! { postgres_run initdb -U test -A trust --no-sync && postgres_run pg_ctl -l "$postgres_dir/log" -o "-h '' -k $postgres_dir" -w start; }; then
  echo "PostgreSQL did not start:" >&2
  tail -n 20 "$postgres_dir/log" >&2
  stop_postgres
  return 1
fi
