"""A secured cluster on loopback, made with `init`, `found` and `enroll` as docs/deploying.md says, and Prometheus with the
project's alerts. Needs root, and network and mount namespaces of its own. Run from the root of a checkout."""

import atexit, fcntl, glob, http.client, json, os, re, shutil, signal, ssl, struct, subprocess, sys, tempfile, threading, time, urllib.parse, urllib.request

BIN, CONTROL, T0 = os.environ["DP"], os.environ.get("CONTROL") == "1", time.time()
WORK = tempfile.mkdtemp(prefix="trial-")
ENV = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTPROOF_") and "proxy" not in k.lower()}
CHILDREN, MOUNTS = [], []


def sh(*a):
    subprocess.run([str(x) for x in a], check=True, stdout=subprocess.DEVNULL)


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules.replace("}", "}\n").encode(), check=True)


def log(name):
    return open(f"{WORK}/{name}.log", errors="replace").read()


def verdict(bug, what):
    print(("BUG: " if bug else "ok: ") + what, flush=True)
    sys.exit(10 if bug else 0)


def until(cond, seconds, step=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if v := cond():
            return v
        time.sleep(step)
    return cond()


def ioctl(folder, request):
    fd = os.open(folder, os.O_RDONLY)
    try:
        fcntl.ioctl(fd, request, struct.pack("I", 0))
    finally:
        os.close(fd)


def freeze(folder):
    ioctl(folder, 0xC0045877)


def thaw(folder):
    ioctl(folder, 0xC0045878)


def mount_disk(folder, mb, ext4=False):
    os.makedirs(folder)
    if ext4:
        sh("truncate", "-s", f"{mb}M", folder + ".img")
        sh("mkfs.ext4", "-q", "-m0", folder + ".img")
        sh("mount", "-o", "loop", folder + ".img", folder)
    else:
        sh("mount", "-t", "tmpfs", "-o", f"size={mb}M", "none", folder)
    MOUNTS.append(folder)


@atexit.register
def _clean():
    for m in MOUNTS:
        try:
            thaw(m)
        except OSError:
            pass
    for p in CHILDREN:
        if p.poll() is None:
            p.kill()
    for p in CHILDREN:
        p.wait()
    if keep := os.environ.get("KEEP_LOGS"):
        os.makedirs(keep, exist_ok=True)
        for f in glob.glob(WORK + "/*.log"):
            shutil.copy(f, keep)
    for m in MOUNTS:
        subprocess.run(["umount", "-l", m], stderr=subprocess.DEVNULL)
    shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # for the witnesses


def spawn(name, *argv, env=ENV, **kw):
    out = open(f"{WORK}/{name}.log", "ab")
    kw.setdefault("stdout", out)
    kw.setdefault("stdin", subprocess.DEVNULL)
    CHILDREN.append(subprocess.Popen([str(a) for a in argv], stderr=out, env=env, **kw))
    return CHILDREN[-1]


class Cluster:
    """Node N has the address 127.0.0.N, and gateway N is node 100 + N."""

    def __init__(self, n=3, gateways=0, init=(), before=None, start=True):
        self.dir, self.data, self.procs, self.env, self.flags = WORK + "/setup", WORK + "/data", {}, dict(ENV), []
        self.servers, self.gateways = list(range(1, n + 1)), list(range(101, 101 + gateways))
        more = ["--gateway", ",".join(map(self.host, self.gateways))] if gateways else []
        self.must("init", self.dir, "--server", ",".join(map(self.host, self.servers)), "--data-dir", self.data, *more, *init)
        out = subprocess.check_output(["sh", "-c", f". {self.dir}/admin.env; env"], text=True, env=ENV)
        self.env.update(l.split("=", 1) for l in out.splitlines() if l.startswith("DRIFTPROOF_"))
        self.key, self.next = open(self.dir + "/admin.key").read().strip(), n + 1
        if before:
            before(self)
        if start:
            for i in self.servers:
                self.must("found", "--config", self.config(i), env=ENV)
            self.start(*self.servers, *self.gateways)
            self.healthy()

    def host(self, i):
        return f"127.0.0.{i}"

    def door(self, i):
        return f"127.0.0.{i}:7400"

    def spec(self, i):
        return f"{i}=127.0.0.{i}:7450" + (f",{self.door(i)}" if self.kind(i) == "server" else "")

    def kind(self, i):
        return "gateway" if i > 100 else "storage" if os.path.isdir(f"{self.dir}/storage-{i}") else "server"

    def name(self, i):
        return f"{self.kind(i)}-{i % 100}"

    def config(self, i):
        return f"{self.dir}/{self.name(i)}/driftproof.toml"

    def folder(self, i):
        return f"{self.data}/{self.name(i)}"

    def healthy(self, seconds=40):
        return self.must("status", "--wait", "--timeout", f"{seconds}s")

    def leader(self):
        return int(self.status().get("leader") or 0)

    def start(self, *ids, flags=(), program=BIN):
        for i in ids:  # the group lets a firewall rule name the node
            self.procs[i] = spawn(f"node{i}", program, self.kind(i), "--config", self.config(i), *self.flags, *flags, group=1000 + i)

    def kill(self, *ids, sig=signal.SIGKILL):
        for i in ids:
            self.procs[i].send_signal(sig)
        for i in ids:
            if sig in (signal.SIGKILL, signal.SIGTERM):
                self.procs[i].wait()

    def stop(self, *ids):
        self.kill(*ids, sig=signal.SIGTERM)

    def enroll(self, kind, n=1, *more):
        ids = list(range(self.next, self.next + n))
        self.next += n
        self.must("enroll", self.dir, "--" + kind, ",".join(map(self.host, ids)), "--data-dir", self.data, *more)
        return ids

    def add_set(self):
        ids = self.enroll("storage", 3)
        self.start(*ids)
        until(lambda: all(self.get(i, "/readyz")[0] == 200 for i in ids), 15)
        self.must("set", "add", *map(self.spec, ids))
        self.healthy()
        return ids

    def cli(self, *args, input=b"", limit=60, env=None):
        try:
            r = subprocess.run(
                [BIN, *map(str, args)], input=input, env=env or self.env, timeout=limit, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            return r.returncode, r.stdout.decode(errors="replace").rstrip()
        except subprocess.TimeoutExpired as e:
            return None, (e.stdout or b"").decode(errors="replace").rstrip()

    def must(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        if rc != 0:
            raise SystemExit(f"set-up: driftproof {args} gave {rc}: {out[-1500:]}")
        return out

    def show(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        say(
            f"$ driftproof {' '.join(map(str, args))} -> {'still waiting' if rc is None else rc}\n    ".replace(WORK, ".")
            + out[-1800:].replace(WORK, ".").replace("\n", "\n    ")
        )
        return rc, out

    def status(self, *more):
        out = self.cli("status", "--json", *more)[1]
        try:
            return json.JSONDecoder().raw_decode(out[out.index("{") :])[0]
        except ValueError:
            return {}

    def get(self, i, path, body=None, timeout=5):
        h = http.client.HTTPSConnection(self.door(i), timeout=timeout, context=ssl.create_default_context(cafile=self.dir + "/ca.pem"))
        try:
            h.request(
                "GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.key, "Content-Type": "application/json"}
            )
            r = h.getresponse()
            return r.status, r.read().decode().strip()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)
        finally:
            h.close()

    def metrics(self, i):
        code, text = self.get(i, "/metrics")
        return (
            {l.rsplit(" ", 1)[0][11:]: float(l.rsplit(" ", 1)[1]) for l in text.splitlines() if l.startswith("driftproof_")}
            if code == 200
            else {}
        )


class Prometheus:
    """Runs deploy/prometheus as docs/monitoring.md says, but scrapes each second, and cuts each alert's `for` to `hold`."""

    def __init__(self, c, nodes, hold="5s"):
        if not shutil.which("prometheus"):
            raise SystemExit("set-up: prometheus is not installed")
        d = WORK + "/prometheus"
        os.mkdir(d)
        open(d + "/prometheus.key", "w").write(
            subprocess.check_output(
                [BIN, "key", "create", "prometheus", "--role", "monitor"], env=c.env, text=True, stderr=subprocess.DEVNULL
            )
        )
        shutil.copy(c.dir + "/ca.pem", d)
        open(d + "/alerts.yml", "w").write(re.sub(r"(?m)^(\s+for:) \w+$", r"\1 " + hold, open("deploy/prometheus/alerts.yml").read()))
        job = open("deploy/prometheus/prometheus.yml").read().replace("15s", "1s")
        open(d + "/prometheus.yml", "w").write(re.sub(r"targets: \[.*\]", "targets: " + json.dumps([c.door(i) for i in nodes]), job))
        spawn(
            "prometheus",
            "prometheus",
            "--config.file",
            d + "/prometheus.yml",
            "--storage.tsdb.path",
            d + "/data",
            "--web.listen-address",
            "127.0.0.1:9090",
        )
        if not until(lambda: len(self.query("up")) == len(nodes), 40):
            raise SystemExit("set-up: Prometheus does not scrape: " + log("prometheus")[-500:])

    def api(self, path):
        try:
            return json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9090/api/v1/" + path, timeout=5)
            )["data"]
        except OSError:
            return {}

    def query(self, q):
        return self.api("query?query=" + urllib.parse.quote(q)).get("result", [])

    def firing(self):
        return sorted(
            (
                a["labels"]["alertname"][10:],
                a["labels"]["severity"],
                a["labels"].get("instance") or a["labels"].get("pool") or a["labels"].get("set", ""),
            )
            for a in self.api("alerts").get("alerts", [])
            if a["state"] == "firing"
        )
