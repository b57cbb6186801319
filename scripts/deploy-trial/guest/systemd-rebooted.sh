# shellcheck shell=bash
# The end of the stage `systemd`.

systemctl is-system-running --wait || true
for unit in driftproof driftproof-gateway driftproof-storage; do systemctl is-active "$unit"; done
# shellcheck source=/dev/null
. /root/systemd/admin.env
kept_all
systemctl disable --now driftproof driftproof-gateway driftproof-storage
rm -r /etc/driftproof* /var/lib/driftproof* /run/driftproof
