# shellcheck shell=bash
# Follows docs/operate/deploying.md with a server, a gateway and a storage node.

# beside UNIT FOLDER starts another node on this one machine, with an /etc/driftproof of its own.
beside() {
	cp -r "$2" "/etc/$1"
	chown -R driftproof: "/etc/$1"
	cp "deploy/systemd/$1.service" /etc/systemd/system/
	mkdir "/etc/systemd/system/$1.service.d"
	printf '[Service]\nBindReadOnlyPaths=/etc/%s:/etc/driftproof\n' "$1" >"/etc/systemd/system/$1.service.d/beside.conf"
	systemctl enable --now "$1"
}

# mistake UNIT EDIT STATE CAUSE: after sed has made the edit to the config file, a restart must fail and the status must say why.
mistake() {
	sed -i.good "$2" "/etc/$1/driftproof.toml"
	if systemctl restart "$1"; then false; fi
	sleep 3
	same "$(systemctl show "$1" -P ActiveState)" "$3"
	eventually sh -c "systemctl status --full $1 | grep '$4'" # not while the next try is under way
	mv "/etc/$1/driftproof.toml"{.good,}
	systemctl restart "$1"
}

# restarted UNIT PID
restarted() { systemctl -q is-active "$1" && [[ $(systemctl show "$1" -P MainPID) != "$2" ]]; }

say "$(systemctl --version | sed 1q): the steps of the manual"
driftproof init /root/systemd --server 127.0.0.1:7400 --gateway 127.0.0.1:7410 >/dev/null
cp -r /root/systemd/server-1 /etc/driftproof
useradd --system driftproof
chown -R driftproof: /etc/driftproof
install -d -o driftproof -m 700 /var/lib/driftproof
runuser -u driftproof -- driftproof found --config /etc/driftproof/driftproof.toml
cp deploy/systemd/driftproof.service /etc/systemd/system/
say a gateway and a storage node start while no server runs
beside driftproof-gateway /root/systemd/gateway-1
driftproof enroll /root/systemd --storage 127.0.0.1:7420 >/dev/null
beside driftproof-storage /root/systemd/storage-2
systemctl enable --now driftproof
use_cluster /root/systemd

for unit in driftproof driftproof-gateway driftproof-storage; do
	say "$unit: a reload, three deaths, and two mistakes in the config file"
	systemctl reload "$unit"
	for signal in KILL TERM QUIT; do # QUIT ends a Go program as a panic does
		pid=$(systemctl show "$unit" -P MainPID)
		kill -s "$signal" "$pid"
		eventually restarted "$unit" "$pid"
	done
	mistake "$unit" '1i archiv = "/mnt"' failed 'unknown key "archiv"'
	mistake "$unit" 's/ca\.pem/ca.pen/' activating 'Status: .*ca.pen: no such file'
	kept_all
done

say a reboot
echo systemd-rebooted | cat - /trial/stages >/trial/next
mv /trial/next /trial/stages
trap - EXIT ERR
exec systemctl reboot
