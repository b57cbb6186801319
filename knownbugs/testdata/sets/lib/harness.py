"""Starts three servers with TLS and drives them through the command line. DP names the program."""

import atexit, base64, ctypes, glob, json, os, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time, urllib.error, urllib.request

BIN = os.environ.get("DP", "driftproof")
WORK = tempfile.mkdtemp(prefix="trial-", dir=os.environ.get("WORK"))
WITNESS = tempfile.mkdtemp(prefix="trial-witness-", dir="/dev/shm")
CHILDREN, FAILURES, AT_END, T0 = [], [], [], time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def check(ok, what):
    say("ok:  " if ok else "FAIL:", what)
    if not ok:
        FAILURES.append(what)
    return ok


def give_up(why):
    say("the set-up failed:", why)
    sys.exit(2)


def finish():
    say("FAILED" if FAILURES else "PASSED", FAILURES or "")
    sys.exit(1 if FAILURES else 0)


@atexit.register
def _clean():
    for p in CHILDREN:
        if p.poll() is None:
            p.kill()
    for p in CHILDREN:
        p.wait()
    for f in AT_END:
        f()
    if os.environ.get("KEEP_LOGS"):
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
        for f in glob.glob(WORK + "/*.log"):
            shutil.copy(f, os.environ["KEEP_LOGS"])
    shutil.rmtree(WORK, ignore_errors=True)
    shutil.rmtree(WITNESS, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
CONTROL = os.environ.get("CONTROL") == "1"


def _crashed(*error):
    sys.__excepthook__(*error)
    say("the set-up failed:", error[1])
    _clean()
    os._exit(2)


sys.excepthook = _crashed


def spawn(name, *argv, env=None, **kw):
    log = open(f"{WORK}/{name}.log", "ab")
    kw.setdefault("stdout", log)
    kw.setdefault("stdin", subprocess.DEVNULL)
    p = subprocess.Popen([str(a) for a in argv], stderr=log, env=env, **kw)
    CHILDREN.append(p)
    return p


def log(name):
    return open(f"{WORK}/{name}.log", errors="replace").read()


def until(cond, seconds, step=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if v := cond():
            return v
        time.sleep(step)
    return cond()


class Cluster:
    """Three servers with TLS on 127.0.0.1, made as docs/deploying.md says."""

    def __init__(self, port, flags=(), binary=BIN, before_found=None, init=()):
        self.port, self.flags, self.bin, self.procs = int(os.environ.get("PORT", port)), flags, binary, {}
        self.dir, self.data, self.next, self.extra = WORK + "/c", WORK + "/data", 4, {}
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTPROOF_")}
        self.must("init", self.dir, "--server", ",".join(map(self.door, (1, 2, 3))), "--data-dir", self.data, *init)
        out = subprocess.check_output(["bash", "-c", f". {self.dir}/admin.env; env"], text=True, env=self.env)
        self.env.update(l.split("=", 1) for l in out.splitlines() if l.startswith("DRIFTPROOF_"))
        for i in 1, 2, 3:
            if before_found:
                before_found(self, i)
            self.must("found", "--config", self.config(i))
            self.start(i)
        self.healthy()

    def door(self, i):
        return f"127.0.0.1:{self.port + i - 1}"

    def spec(self, i):
        return f"{i}=127.0.0.1:{self.port + i + 49}"

    def kind(self, i):
        return "server" if i <= 3 else "storage"

    def config(self, i):
        return f"{self.dir}/{self.kind(i)}-{i}/driftproof.toml"

    def folder(self, i):
        return f"{self.data}/{self.kind(i)}-{i}"

    def start(self, i, binary=None):
        witness = ["--witness-dir", f"{WITNESS}/{i}"] if i <= 3 else []
        env = {k: v for k, v in self.env.items() if not k.startswith("DRIFTPROOF_")}
        self.procs[i] = spawn(
            f"node{i}",
            binary or self.bin,
            self.kind(i),
            "--config",
            self.config(i),
            *witness,
            *self.flags,
            *self.extra.get(i, ()),
            env=env,
            group=20000 + i,
        )

    def kill(self, i, sig=signal.SIGKILL):
        self.procs[i].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self.procs[i].wait()

    def cli(self, *args, input=b"", limit=60):
        try:
            r = subprocess.run(
                [self.bin, *map(str, args)], input=input, env=self.env, timeout=limit, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            return r.returncode, r.stdout.decode(errors="replace").rstrip()
        except subprocess.TimeoutExpired as e:
            return None, (e.stdout or b"").decode(errors="replace").rstrip()

    def must(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        if rc != 0:
            give_up(f"driftproof {args} gave {rc}: {out[-1500:]}")
        return out

    def show(self, *args, **kw):
        t = time.time()
        rc, out = self.cli(*args, **kw)
        say(
            f"$ driftproof {' '.join(map(str, args))} -> {'STILL WAITING' if rc is None else rc} in {time.time() - t:.1f}s\n    "
            + out[-1800:].replace("\n", "\n    ")
        )
        return rc, out

    def healthy(self, seconds=60):
        return self.must("status", "--wait", "--timeout", f"{seconds}s", limit=seconds + 10)

    def leader(self):
        return self.leader_of(self.must("status"))

    def leader_of(self, status):
        return int(re.search(r"(?m)^(\d+)\s+leader\b", status).group(1))

    def enroll(self, n, before=None):
        ids = list(range(self.next, self.next + n))
        self.next += n
        self.must("enroll", self.dir, "--storage", ",".join(map(self.door, ids)), "--data-dir", self.data)
        for i in ids:
            if before:
                before(self, i)
            self.start(i)
        time.sleep(1.5)
        return ids

    def add_set(self, before=None):
        ids = self.enroll(3, before)
        self.must("set", "add", *map(self.spec, ids))
        return ids

    def peer_port(self, i):
        return self.port + i + 49

    def sets(self):
        rc, out = self.cli("set", "list", "--json")
        return [json.loads(l) for l in out.splitlines() if l.startswith("{")] if rc == 0 else []

    def get(self, i, path):
        """Returns the code and the body of a node's answer over HTTP."""
        key = self.env.get("DRIFTPROOF_KEY") or open(self.env["DRIFTPROOF_KEY_FILE"]).read().strip()
        tls = ssl.create_default_context(cafile=self.env["DRIFTPROOF_CA"])
        tls.verify_flags = 0
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        try:
            r = opener.open(urllib.request.Request(f"https://{self.door(i)}{path}", headers={"Authorization": "Bearer " + key}), timeout=10)
        except urllib.error.HTTPError as e:
            r = e
        except OSError as e:
            return 0, str(e)
        return r.status, r.read().decode().strip()

    def retire(self, ids):
        """Stops nodes and deletes their data folders."""
        for i in ids:
            self.kill(i, signal.SIGTERM)
            shutil.rmtree(self.folder(i))

    def cut(self, a, b):
        """Drops the packets between two lists of nodes. Each node runs in a group of its own."""
        rules = ["add table inet cut", "add chain inet cut out { type filter hook output priority 0; }"]
        for x, y in [(x, y) for x in a for y in b] + [(y, x) for x in a for y in b]:
            rules.append(f"add rule inet cut out meta skgid {20000 + x} tcp dport {self.peer_port(y)} drop")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    def heal(self):
        subprocess.run(["nft", "delete table inet cut"], stderr=subprocess.DEVNULL)

    def put(self, shard, lines):
        return self.must("append", shard, input=b"".join(l + b"\n" for l in lines), limit=120)


def noise(n):
    return base64.b64encode(os.urandom(n * 3 // 4))


def files(folder):
    return [os.path.join(d, f) for d, _, fs in os.walk(folder) for f in fs]


class SlowLink:
    """Stands before a node's peer port, and bounds what the node sends on each connection. A rate of 0 is no bound."""

    rate = 0

    def __init__(self, c, i):
        real = c.peer_port(i) + 1000
        c.extra[i] = ("--peer-listen", f"127.0.0.1:{real}")
        threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", c.peer_port(i))), real), daemon=True).start()

    def accept(self, listener, real):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", real))
            except OSError:
                near.close()
                continue
            for a, b in (near, far), (far, near):
                a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=(a, b, a is far), daemon=True).start()

    def copy(self, a, b, bounded):
        try:
            while data := a.recv(32768):
                b.sendall(data)
                if bounded and SlowLink.rate:
                    time.sleep(len(data) / SlowLink.rate)
        except OSError:
            pass
        for s in a, b:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Writers:
    """One `driftproof append` for each shard, each given a line now and then."""

    def __init__(self, c, doors, shards=8, flags=(), pause=0.2):
        self.c, self.names = c, [f"w{i}" for i in range(shards)]
        env = dict(c.env, DRIFTPROOF_ADDR=",".join(map(c.door, doors)), DRIFTPROOF_TIMEOUT="10m")
        self.procs = [spawn(n, c.bin, "append", n, *flags, env=env, stdin=subprocess.PIPE, bufsize=0) for n in self.names]
        threading.Thread(target=self.feed, args=(pause,), daemon=True).start()

    def feed(self, pause):
        for _ in range(int(200 / pause)):
            for p in self.procs:
                try:
                    p.stdin.write(b"event\n")
                except OSError:
                    pass
            time.sleep(pause)

    def tails(self):
        rows = [json.loads(l) for l in self.c.must("shards", "--json").splitlines()]
        return {r["shard"]: r["next"] for r in rows if r["shard"] in self.names}

    def stuck(self, seconds=3):
        """Returns the shards that take no append in so many seconds."""
        before = self.tails()
        time.sleep(seconds)
        after = self.tails()
        return [n for n in self.names if after.get(n) == before.get(n)]
