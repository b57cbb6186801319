#!/bin/bash
# The guest runs this at each boot. It goes on with the first stage in /trial/stages, and powers off after the last or at a failure.
exec >/dev/ttyS0 2>&1
set -Eeuo pipefail
export PATH=/usr/local/bin:/trial/bin:/usr/sbin:/usr/bin:/sbin:/bin HOME=/root SYSTEMD_PAGER='' SYSTEMD_COLORS=0 DRIFTPROOF_TIMEOUT=2m
trap 'say "FAILED at ${BASH_SOURCE[0]}:$LINENO: $BASH_COMMAND" >&2' ERR
trap '(($? == 0)) || explain || true; systemctl poweroff -ff' EXIT

say() { echo "=== [$(cut -d . -f 1 /proc/uptime) s] $*"; }

# explain shows what helps to understand a failure. A stage may define its own.
explain() { journalctl -n 20; }

# same GOT WANTED
same() { [[ $1 == "$2" ]] || { echo "got '$1', and wanted '$2'" && false; }; }

# eventually COMMAND... tries for ten minutes, and then shows why it fails.
eventually() {
	local end=$((SECONDS + 600))
	while ((SECONDS < end)); do
		"$@" >/dev/null 2>&1 && return
		sleep 2
	done
	"$@"
}

# use_cluster FOLDER points the shell at the cluster that `init` made there, and appends its first event.
use_cluster() {
	# shellcheck source=/dev/null
	. "$1/admin.env"
	driftproof status --wait
	: >/root/appended
	kept_all
}

# kept_all checks that the cluster is healthy and has every event so far, and appends one more.
kept_all() {
	driftproof status --wait >/dev/null
	[[ ! -s /root/appended ]] || same "$(driftproof read greetings)" "$(cat /root/appended)"
	date +%s.%N | tee -a /root/appended | driftproof append greetings
}

cd /trial/checkout
install /trial/bin/driftproof /usr/local/bin/driftproof
while read -r stage </trial/stages; do
	sed -i 1d /trial/stages
	# shellcheck source=/dev/null
	. "scripts/deploy-trial/guest/$stage.sh"
done
say all stages passed
