"""Starts three servers with TLS and drives them through the command line. DP names the program."""

import atexit, glob, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, time, traceback

BIN, CONTROL = os.environ["DP"], os.environ.get("CONTROL") == "1"
WORK = tempfile.mkdtemp(prefix="trial-", dir=os.environ.get("WORK"))
WITNESS = tempfile.mkdtemp(prefix="trial-witness-", dir="/dev/shm")
CHILDREN, T0 = [], time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def verdict(bug, text):
    print(("BUG: " if bug else "ok: ") + text, flush=True)
    sys.exit(1 if bug else 0)


def unready(text):
    print("set-up failed:", text, flush=True)
    sys.exit(2)


@atexit.register
def _clean():
    for p in CHILDREN:
        if p.poll() is None:
            p.kill()
    for p in CHILDREN:
        p.wait()
    if os.environ.get("KEEP_LOGS"):
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
        for f in glob.glob(WORK + "/*.log"):
            shutil.copy(f, os.environ["KEEP_LOGS"])
    shutil.rmtree(WORK, ignore_errors=True)
    shutil.rmtree(WITNESS, ignore_errors=True)


def _crashed(*error):
    traceback.print_exception(*error)
    _clean()
    print("set-up failed:", error[1], flush=True)
    os._exit(2)


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def spawn(name, *argv, env=None, **kw):
    out = open(f"{WORK}/{name}.log", "ab")
    kw.setdefault("stdin", subprocess.DEVNULL)
    p = subprocess.Popen([str(a) for a in argv], stdout=out, stderr=out, env=env, **kw)
    CHILDREN.append(p)
    return p


def log(name):
    return open(f"{WORK}/{name}.log", errors="replace").read()


def until(cond, seconds, step=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if v := cond():
            return v
        time.sleep(step)
    return cond()


def must(cond, seconds, what):
    return until(cond, seconds) or unready(what)


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Cluster:
    """Three servers with TLS on 127.0.0.1, made as docs/deploying.md says."""

    def __init__(self, port=7400, init=()):
        self.port, self.procs, self.dir, self.data = port, {}, WORK + "/c", WORK + "/data"
        self.bare = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTPROOF_")}
        self.env = dict(self.bare)
        self.must("init", self.dir, "--server", ",".join(map(self.door, (1, 2, 3))), "--data-dir", self.data, *init)
        out = subprocess.check_output(["bash", "-c", f". {self.dir}/admin.env; env"], text=True, env=self.env)
        self.env.update(l.split("=", 1) for l in out.splitlines() if l.startswith("DRIFTPROOF_"))
        for i in 1, 2, 3:
            self.must("found", "--config", self.config(i))
            self.start(i)
        self.healthy()

    def door(self, i):
        return f"127.0.0.1:{self.port + i - 1}"

    def config(self, i):
        return f"{self.dir}/server-{i}/driftproof.toml"

    def start(self, i):
        self.procs[i] = spawn(f"node{i}", BIN, "server", "--config", self.config(i), "--witness-dir", f"{WITNESS}/{i}", env=self.bare)

    def kill(self, i, sig=signal.SIGKILL):
        self.procs[i].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self.procs[i].wait()

    def cli(self, *args, input=b"", limit=60):
        r = subprocess.run([BIN, *map(str, args)], input=input, env=self.env, timeout=limit, capture_output=True)
        return r.returncode, (r.stdout if r.returncode == 0 else r.stdout + r.stderr).decode(errors="replace").rstrip()

    def must(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        return out if rc == 0 else unready(f"driftproof {args} gave {rc}: {out[-1500:]}")

    def healthy(self, seconds=60):
        return self.must("status", "--wait", "--timeout", f"{seconds}s", limit=seconds + 10)

    def leader(self):
        return int(re.search(r"(?m)^\W*(\d+)\s.*\bleader\b", self.must("status")).group(1))

    def events(self, shard):
        return [json.loads(l) for l in self.must("read", shard, "--json").splitlines()]

    def python(self, name, code, *args, **kw):
        open(f"{WORK}/{name}.py", "w").write(code)
        return spawn(name, sys.executable, "-u", f"{WORK}/{name}.py", *args, env=self.env, **kw)

    def node(self, name, code, *args, **kw):  # NODE_PROJECT is a folder in which the package is installed
        return spawn(name, "node", "--input-type=module", "-e", code, *args, env=self.env, cwd=os.environ["NODE_PROJECT"], **kw)
