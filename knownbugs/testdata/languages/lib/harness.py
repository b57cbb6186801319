"""Starts a cluster with TLS, drives it through the command line, and runs programs that use the clients."""

import atexit, glob, os, re, signal, subprocess, sys, time, traceback

BIN, CONTROL = os.environ["DP"], os.environ.get("CONTROL") == "1"
WORK = os.environ["WORK"]
CHILDREN, T0 = [], time.time()


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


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


def _crashed(*error):
    traceback.print_exception(*error)
    _clean()
    print("set-up failed:", error[1], flush=True)
    os._exit(2)


sys.excepthook = _crashed


def spawn(name, *argv, **kw):
    out = open(f"{WORK}/{name}.log", "ab")
    p = subprocess.Popen([str(a) for a in argv], **{"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, **kw})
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


def said(name, word, seconds=60):
    """Waits until a program has printed the word, or else fails the set-up."""
    until(lambda: word in log(name), seconds) or unready(f"{name} never said {word!r}: {log(name)[-1500:]}")


JAVA_IMPORTS = """import io.github.driftproof.*; import java.time.*; import java.util.*;
import java.util.concurrent.*; import java.util.concurrent.atomic.*;
"""


class Cluster:
    """Three servers on loopback, made as docs/operate/deploying.md says. The nodes are named server-1, gateway-1 and so on."""

    def __init__(self, gateways=0, sets=0, host="127.0.0.1"):
        self.procs, self.dir = {}, WORK + "/c"
        self.bare = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTPROOF_")}
        self.bare |= {"HOME": WORK, "XDG_STATE_HOME": WORK + "/state"}
        self.env = dict(self.bare)
        addrs = lambda first, n: ",".join(f"{host}:{first + i}" for i in range(n))
        more = ["--gateway", addrs(7500, gateways)] * bool(gateways)
        for s in range(sets):
            more += ["--storage-set", addrs(7600 + 3 * s, 3)]
        self.must("init", self.dir, "--server", addrs(7400, 3), "--data-dir", WORK + "/data", *more)
        out = subprocess.check_output(["bash", "-c", f". {self.dir}/admin.env; env"], text=True, env=self.env)
        self.env.update(line.split("=", 1) for line in out.splitlines() if line.startswith("DRIFTPROOF_"))
        self.nodes = sorted(f.split("/")[-2] for f in glob.glob(self.dir + "/*/driftproof.toml"))
        for node in self.nodes:
            if node.startswith("server"):
                self.must("found", "--config", self.config(node))
            self.start(node)
        self.healthy()

    def config(self, node):
        return f"{self.dir}/{node}/driftproof.toml"

    def start(self, node):
        kind = node.split("-")[0]
        witness = ["--witness-dir", f"/run/{node}"] * (kind == "server")
        self.procs[node] = spawn(node, BIN, kind, "--config", self.config(node), *witness, env=self.bare | {"GOMAXPROCS": "3"})

    def kill(self, node, sig=signal.SIGKILL):
        self.procs[node].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self.procs[node].wait()

    def cli(self, *args, input=b"", limit=60):
        r = subprocess.run([BIN, *map(str, args)], input=input, env=self.env, timeout=limit, capture_output=True)
        return r.returncode, (r.stdout if r.returncode == 0 else r.stdout + r.stderr).decode(errors="replace").rstrip()

    def must(self, *args, **kw):
        rc, out = self.cli(*args, **kw)
        return out if rc == 0 else unready(f"driftproof {args} gave {rc}: {out[-1500:]}")

    def healthy(self, seconds=60):
        return self.must("status", "--wait", "--timeout", f"{seconds}s", limit=seconds + 10)

    def python(self, name, code, *args, env={}, **kw):
        open(f"{WORK}/{name}_main.py", "w").write(code)
        return spawn(name, os.environ["GRPC_PYTHON"], "-u", f"{WORK}/{name}_main.py", *args, env=self.env | env, **kw)

    def typescript(self, name, code, *args, env={}, **kw):
        return spawn(name, "node", "--input-type=module", "-e", code, *args, env=self.env | env, cwd=os.environ["NODE_PROJECT"], **kw)

    def java(self, name, code, *args, env={}, flags=(), **kw):
        """The code must have a class Main."""
        folder, jars = f"{WORK}/java-{abs(hash(code))}", os.environ["JAVA_LIB"] + "/*"
        if not os.path.isdir(folder):
            os.makedirs(folder)
            open(folder + "/Main.java", "w").write(JAVA_IMPORTS + code)
            subprocess.run(["javac", "-J-XX:-UsePerfData", "-nowarn", "-cp", jars, folder + "/Main.java"], check=True)
        return spawn(
            name,
            "java",
            "-XX:ActiveProcessorCount=4",
            "-XX:-UsePerfData",
            "-Xmx1g",
            *flags,
            "-cp",
            f"{folder}:{jars}",
            "Main",
            *args,
            env=self.env | env,
            **kw,
        )
