"""Starts three servers with TLS and drives them through the command line. DP names the program."""

import atexit, base64, glob, http.client, ssl, traceback, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time

BIN = os.environ.get("DP", "driftproof")
WORK = tempfile.mkdtemp(prefix="trial-", dir=os.environ.get("WORK"))
WITNESS = tempfile.mkdtemp(prefix="trial-witness-", dir="/dev/shm")
CHILDREN, AT_END, T0 = [], [], time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def verdict(bug, text):
    print(("BUG: " if bug else "ok: ") + text, flush=True)
    sys.exit(1 if bug else 0)


def setup_failed(text):
    print("set-up failed:", text, flush=True)
    sys.exit(2)


def _crashed(*e):
    traceback.print_exception(*e)
    print("set-up failed:", e[1], flush=True)
    _clean()
    os._exit(2)


sys.excepthook = _crashed
CONTROL = os.environ.get("CONTROL") == "1"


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
        self.dir, self.data, self.next = WORK + "/c", WORK + "/data", 4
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
        self.procs[i] = spawn(f"node{i}", binary or self.bin, self.kind(i), "--config", self.config(i), *witness, *self.flags, env=env)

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
            setup_failed(f"driftproof {args} gave {rc}: {out[-1500:]}")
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
        return int(re.search(r"(?m)^\W*(\d+)\s.*\bleader\b", self.must("status")).group(1))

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

    def put(self, shard, lines):
        return self.must("append", shard, input=b"".join(l + b"\n" for l in lines), limit=120)


class Door:
    """One HTTP/JSON connection to a door."""

    def __init__(self, c, addr, timeout=30):
        self.key = c.env.get("DRIFTPROOF_KEY") or open(c.env["DRIFTPROOF_KEY_FILE"]).read().strip()
        host, port = addr.split(":")
        self.conn = http.client.HTTPSConnection(
            host, int(port), timeout=timeout, context=ssl.create_default_context(cafile=c.env["DRIFTPROOF_CA"])
        )

    def call(self, method, **body):
        self.conn.request(
            "POST",
            "/driftproof.v1.Driftproof/" + method,
            json.dumps(body),
            {"content-type": "application/json", "authorization": "Bearer " + self.key},
        )
        r = self.conn.getresponse()
        return r.status, json.loads(r.read())

    def must(self, method, **body):
        status, reply = self.call(method, **body)
        if status != 200:
            setup_failed(f"{method} gave {status}: {reply}")
        return reply


class Writer:
    def __init__(self, door, shard):
        self.door, self.next = door, 1
        self.session = door.must("OpenSession", leaseMs=600000, worker="w")["session"]
        grant = door.must("Acquire", session=self.session, counter=1, shards=[shard])["changes"][0]
        self.lease = {"shardId": grant.get("shardId", 0), "token": grant["token"]}

    def append(self, *events):
        self.next = int(
            self.door.must(
                "Append", session=self.session, seq=self.next, events=[base64.b64encode(e).decode() for e in events], **self.lease
            )["next"]
        )
