"""A cluster with TLS and keys, set up as in docs/operate/deploying.md. Each node has its own copy of its folder, as if in /etc/driftproof."""

import shlex

from cluster import *


class Secured(Cluster):
    """Nodes go by the names of their folders. Servers listen from port 7401 on, storage nodes from 7411, and gateways from 7421."""

    def __init__(self, program=BIN, servers=3, storage=0, gateways=0, config="", before=None, name="harborline", restore=None, extra=()):
        self.bin, self.procs, self.name, self.setup, self.config, self.envs = program, {}, name, f"{WORK}/{name}", config, {}
        flags = ["--data-dir", f"{WORK}/{name}-data", *extra]
        for flag, n, port in ("--server", servers, 7401), ("--storage-set", storage, 7411), ("--gateway", gateways, 7421):
            flags += [flag, ",".join(f"127.0.0.1:{port + i}" for i in range(n))] if n else []
        os.makedirs(f"{WORK}/{name}-data")
        assert tool(*(["restore", restore] if restore else ["init"]), self.setup, *flags, binary=program)[0] == 0
        self.admin = dict(shlex.split(line)[1].split("=", 1) for line in open(self.setup + "/admin.env"))
        self.servers = [n for n in self.nodes() if n.startswith("server")]
        for n in self.nodes():
            self.install(n)
            if before:
                before(self, n)
            if restore and not n.startswith("gateway"):
                shutil.copytree(f"{self.setup}/data/{n}", self.folder(n), dirs_exist_ok=True)
            elif n in self.servers:
                subprocess.run([program, "found", "--config", self.etc(n) + "/driftproof.toml"], env=ENV, check=True, capture_output=True)
        self.up(self.nodes())
        self.healthy()
        if storage and not restore:
            self.must("set", "add", *[f"{servers + 1 + i}=127.0.0.1:{7461 + i}" for i in range(storage)])
            self.healthy()

    def nodes(self):
        return sorted(n for n in os.listdir(self.setup) if re.fullmatch(r"\w+-\d+", n))

    def etc(self, n):
        return f"{WORK}/{self.name}-etc/{n}"

    def folder(self, n):
        return f"{WORK}/{self.name}-data/{n}"

    def door(self, n):
        return re.search(r"(?m)^listen = '(.*)'", open(self.etc(n) + "/driftproof.toml").read())[1]

    def install(self, n):
        shutil.copytree(f"{self.setup}/{n}", self.etc(n), dirs_exist_ok=True)
        if not n.startswith("gateway"):
            with open(self.etc(n) + "/driftproof.toml", "a") as f:
                f.write(self.config)

    def start(self, n, binary=None):
        log = open(f"{WORK}/node{n}.log", "ab")
        env = dict(ENV, DRIFTPROOF_WITNESS_DIR=f"/dev/shm/{self.name}-{n}", **self.envs.get(n, {}))
        command = [binary or self.bin, n.split("-")[0], "--config", self.etc(n) + "/driftproof.toml"]
        self.procs[n] = subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        CHILDREN.append(self.procs[n])

    def leader(self):
        return f"server-{super().leader()}"

    def cli(self, *args, input=b"", limit=60, binary=None, env={}):
        command = [binary or self.bin, *map(str, args)]
        try:
            r = subprocess.run(
                command, input=input, env=ENV | self.admin | env, timeout=limit, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            return r.returncode, r.stdout.decode(errors="replace").rstrip()
        except subprocess.TimeoutExpired as e:
            return None, (e.stdout or b"").decode(errors="replace").rstrip()
