"""A cluster of real processes on loopback, driven through the command line and the HTTP API."""

import atexit, base64, http.client, json, os, re, shutil, signal, subprocess, sys, threading, time, traceback

BIN, WORK, CONTROL = os.environ["DP"], os.environ["WORK"], os.environ.get("CONTROL") == "1"
T0, CHILDREN, MiB = time.time(), [], 1 << 20
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("DRIFTPROOF_", "AWS_")) and "proxy" not in k.lower()}
ENV.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", XDG_STATE_HOME=WORK + "/state")


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def end(code, text):
    stop_all()
    print(text, flush=True)
    os._exit(code)


def stop_all():
    for p in CHILDREN:
        if p.poll() is None:
            p.kill()
    time.sleep(0.3)


def _crashed(*e):
    traceback.print_exception(*e)
    end(2, f"set-up failed: {str(e[1])[-300:]!r}")


sys.excepthook = _crashed
atexit.register(stop_all)
signal.signal(signal.SIGTERM, lambda *_: end(2, "set-up failed: stopped"))


def until(cond, seconds, step=0.2):
    stop = time.time() + seconds
    while time.time() < stop:
        if v := cond():
            return v
        time.sleep(step)
    return cond()


def need(cond, seconds, what):
    if not (v := until(cond, seconds)):
        raise RuntimeError("never happened: " + what)
    return v


def release(commit):
    """Returns the program of an earlier release, which trial.sh builds if the trial has this call."""
    return f"{os.environ['RELEASES']}/{commit}"


def spawn(*command, **kw):
    CHILDREN.append(subprocess.Popen(list(map(str, command)), env=ENV, **kw))
    return CHILDREN[-1]


def tmpfs(path, mib):
    os.makedirs(path, exist_ok=True)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path])


def free(path):
    s = os.statvfs(path)
    return s.f_bavail * s.f_frsize


def files(folder):
    return [os.path.join(d, f) for d, _, fs in os.walk(folder) for f in fs]


def noise(n):
    return base64.b64encode(os.urandom(n * 3 // 4))


class Cluster:
    """Nodes 1 to `servers` are servers, and nodes from 11 on are storage nodes."""

    id, bin = "trial", BIN

    def __init__(self, flags=(), servers=3, before=None, program=BIN):
        self.bin = program
        self.flags, self.servers, self.procs, self.next = list(flags), list(range(1, servers + 1)), {}, 11
        tmpfs(WORK + "/witness", 8)
        for i in self.servers:
            if before:
                before(self, i)
            subprocess.run([self.bin, "found", *self.common(i)], env=ENV, check=True, stdout=subprocess.DEVNULL)
        for i in self.servers:
            self.start(i)
        self.healthy()

    def door(self, i):
        return f"127.0.0.1:{7400 + i}"

    def peer(self, i):
        return f"127.0.0.1:{7500 + i}"

    def disk(self, i):
        return f"{WORK}/disk{i}"

    def folder(self, i):
        return f"{WORK}/disk{i}/data"

    def log(self, i):
        return open(f"{WORK}/node{i}.log", errors="replace").read()

    def witness(self, i):
        return f"{WORK}/witness/{i}"

    def members(self, i):
        """Returns the servers that a node's config lists."""
        return self.servers

    def common(self, i):
        return [
            "--cluster",
            self.id,
            "--id",
            str(i),
            "--dir",
            self.folder(i),
            *[f"--member={s}={self.peer(s)},{self.door(s)}" for s in self.members(i)],
        ]

    def start(self, i, flags=None, binary=None):
        own = ["server", "--witness-dir", self.witness(i)] if i < 11 else ["storage", "--peer-addr", self.peer(i)]
        log = open(f"{WORK}/node{i}.log", "ab")
        self.procs[i] = subprocess.Popen(
            [binary or self.bin, *own, *self.common(i), *(self.flags if flags is None else flags)],
            env=ENV,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        CHILDREN.append(self.procs[i])

    def kill(self, i, sig=signal.SIGKILL):
        self.procs[i].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self.procs[i].wait()

    def roll(self):
        for i in list(self.procs):
            self.kill(i, signal.SIGTERM)
            self.start(i)
            time.sleep(0.5)
            self.healthy()

    def upgrade(self):
        """Moves every node to this checkout's program. The cluster's version stays until `finish`."""
        self.bin = BIN
        self.roll()

    def finish(self):
        need(lambda: self.cli("upgrade", "finish")[0] == 0, 30, "the end of the upgrade")

    def cli(self, *args, input=b"", limit=60):
        try:
            r = subprocess.run(
                [self.bin, *map(str, args)],
                input=input,
                env=dict(ENV, DRIFTPROOF_ADDR=",".join(map(self.door, self.servers))),
                timeout=limit,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
            return r.returncode, r.stdout.decode(errors="replace").rstrip()
        except subprocess.TimeoutExpired as e:
            return None, (e.stdout or b"").decode(errors="replace").rstrip()

    def must(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        if rc != 0:
            raise RuntimeError(f"driftproof {args} gave {rc}: {out[-1500:]}")
        return out

    def show(self, *args, **kw):
        t = time.time()
        rc, out = self.cli(*args, **kw)
        say(
            f"$ driftproof {' '.join(map(str, args))} -> {'STILL WAITING' if rc is None else rc} after {time.time() - t:.1f}s\n    "
            + out[-1500:].replace("\n", "\n    ")
        )
        return rc, out

    def healthy(self, seconds=60):
        return self.must("status", "--wait", "--timeout", f"{seconds}s", limit=seconds + 10)

    def leader(self):
        return int(re.search(r"(?m)^\W*(\d+)\s.*\bleader\b", self.cli("status")[1]).group(1))

    def enroll(self, n):
        ids = list(range(self.next, self.next + n))
        self.next += n
        for i in ids:
            self.start(i)
        time.sleep(1)
        return ids

    def add_set(self):
        ids = self.enroll(3)
        self.must("set", "add", *[f"{i}={self.peer(i)}" for i in ids])
        return ids

    def put(self, shard, lines):
        return self.must("append", shard, input=b"".join(l + b"\n" for l in lines), limit=120)

    def call(self, i, method, body, timeout=10, headers={}):
        """Returns the Driftproof-Code, which is None for success, and the reply."""
        conn = http.client.HTTPConnection(self.door(i), timeout=timeout)
        try:
            conn.request("POST", "/driftproof.v1.Driftproof/" + method, json.dumps(body), {"Content-Type": "application/json", **headers})
            r = conn.getresponse()
            reply = json.loads(r.read() or b"{}")
            return (None if r.status == 200 else r.getheader("Driftproof-Code") or str(r.status)), reply
        except (OSError, ValueError, http.client.HTTPException) as e:
            return "UNAVAILABLE", {"message": repr(e)}
        finally:
            conn.close()

    def cut(self, n=1):
        """Ends n windows now, instead of after 10 minutes or 256 MiB each. The request for an erasure does that."""
        for _ in range(n):
            self.must("erase", "--no-wait")

    def archive(self, nodes=None, set=0, required=True):
        """Moves all events so far to the archive. They must be over 20 kB, so that their run is larger than an empty one."""
        self.cut(16)
        self.cli("erase", "--resume", limit=60 if required else 5)

        def moved():
            try:
                return all(os.path.getsize(f) < 20000 for i in nodes or self.servers for f in self.runs_of(i, set))
            except FileNotFoundError:
                return False

        time.sleep(2)
        assert until(moved, 60 if required else 15) or not required, "the events were not archived"

    def runs(self, i, folder="runs"):
        return sorted(f for f in os.listdir(f"{self.folder(i)}/{folder}") if not f.endswith(".tmp"))

    def api(self, method, body, **kw):
        for _ in range(50):
            for i in self.servers:
                code, reply = self.call(i, method, body, **kw)
                if code is None:
                    return reply
                if code != "UNAVAILABLE":
                    raise RuntimeError(f"{method}: {code} {reply}")
            time.sleep(0.2)
        raise RuntimeError(f"{method}: {reply}")

    def lease(self, shard):
        session = self.api("OpenSession", {"leaseMs": 600000, "worker": "trial"})["session"]
        grant = self.api("Acquire", {"session": session, "counter": 1, "shards": [shard]})["changes"][0]
        return {"session": session, "shardId": grant.get("shardId", 0), "token": grant["token"], "seq": grant["next"]}

    def down(self):
        for i in self.procs:
            self.kill(i)

    def up(self, nodes=None):
        for i in nodes or list(self.procs):
            self.start(i)

    def vouch(self, *servers):
        for i in servers:
            need(lambda: self.cli("member", "vouch", i, "--accept-risk")[0] == 0, 30, f"a vouch for server {i}")

    def runs_of(self, i, set=0):
        folder = self.folder(i) + (f"/sets/{set}/runs" if set else "/runs")
        return sorted(f for f in files(folder) if f.endswith(".run"))


def flip(path, at):
    with open(path, "r+b") as f:
        byte = os.pread(f.fileno(), 1, at)
        os.pwrite(f.fileno(), bytes([byte[0] ^ 1]), at)


def tool(*args, limit=60, env={}, binary=BIN):
    """Runs a command that needs no cluster."""
    r = subprocess.run(
        [binary, *map(str, args)],
        env=dict(ENV, **env),
        timeout=limit,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    say(
        f"$ driftproof {' '.join(map(str, args))} -> {r.returncode}\n    ".replace(WORK, ".")
        + r.stdout.rstrip()[-900:].replace("\n", "\n    ").replace(WORK, ".")
    )
    return r.returncode, r.stdout


class Restored(Cluster):
    """A cluster of three servers that `restore` has made. Any earlier one must be down."""

    count = 0

    def __init__(self, source, *flags, env={}):
        Restored.count += 1
        self.flags, self.servers, self.procs, self.root = [], [1, 2, 3], {}, f"{WORK}/restored{Restored.count}"
        self.code, self.out = tool(
            "restore", source, self.root, *[f"--member={s}={self.peer(s)},{self.door(s)}" for s in self.servers], *flags, env=env
        )
        if self.code == 0:
            self.id = re.search(r"(?:--cluster|cluster id is|new cluster,?|new id is)[ =]([0-9a-z-]{8,})", self.out)[1]
            for i in self.servers:
                self.start(i)
            self.healthy()

    def folder(self, i):
        return f"{self.root}/data/server-{i}"

    def witness(self, i):
        return f"{WORK}/witness/{self.id}-{i}"


def snapshot(c):
    """Copies the disks of the servers, which are stopped meanwhile."""
    c.down()
    for i in c.servers:
        shutil.copytree(c.folder(i), f"{WORK}/snapshot{i}")
    c.up()
    c.healthy()


def roll_back(c, servers=None, reboot=True):
    """Stops servers and puts those copies back. A reboot also loses their witnesses."""
    for i in servers or c.servers:
        c.kill(i)
    for i in servers or c.servers:
        shutil.rmtree(c.folder(i))
        if reboot:
            shutil.rmtree(c.witness(i))
        shutil.copytree(f"{WORK}/snapshot{i}", c.folder(i))


def holders(folder, needle):
    def holds(f):
        try:
            return needle in open(f, "rb").read()
        except OSError:
            return False

    return [os.path.relpath(f, WORK) for f in files(folder) if holds(f)]
