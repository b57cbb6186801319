"""Runs servers on loopback, each with its own folder or file system. Needs root, and namespaces of its own."""

import atexit, base64, fcntl, glob, hashlib, http.client, json, os, random, shutil, signal, struct, subprocess, sys, tempfile, threading, time

BIN, CONTROL, T0 = os.environ["DP"], os.environ.get("CONTROL") == "1", time.time()
WORK = tempfile.mkdtemp(prefix="trial-")
ENV = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTPROOF_")}
CHILDREN, MOUNTS = [], []


def sh(*a):
    subprocess.run([str(x) for x in a], check=True, stdout=subprocess.DEVNULL)


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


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


def ioctl(folder, request, arg=0):
    fd = os.open(folder, os.O_RDONLY)
    try:
        fcntl.ioctl(fd, request, struct.pack("I", arg))
    finally:
        os.close(fd)


def freeze(folder):
    ioctl(folder, 0xC0045877)


def thaw(folder):
    ioctl(folder, 0xC0045878)


def cut_power(folder):
    ioctl(folder, 0x8004587D, 2)  # shuts the file system down, and flushes nothing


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
    for m in MOUNTS + [WORK + "/witness"]:
        subprocess.run(["umount", "-l", m], stderr=subprocess.DEVNULL)
    shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.mkdir(WORK + "/witness")
sh("mount", "-t", "tmpfs", "none", WORK + "/witness")


class Cluster:
    def __init__(self, n=3, disk_mb=0, fs="ext4", start=True):
        self.ids, self.procs, self.disk_mb, self.fs = list(range(1, n + 1)), {}, disk_mb, fs
        for i in self.ids:
            self.make_disk(i)
            subprocess.run([BIN, "found", *self.flags(i)], check=True, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if start:
            self.start(*self.ids)
            self.must("status", "--wait")

    def make_disk(self, i):
        os.mkdir(self.disk(i))
        if self.disk_mb:
            sh("truncate", "-s", f"{self.disk_mb}M", self.disk(i) + ".img")
            sh(*(["mkfs.ext4", "-q", "-m0"] if self.fs == "ext4" else ["mkfs.xfs", "-q"]), self.disk(i) + ".img")
            self.mount(i)
            MOUNTS.append(self.disk(i))

    def mount(self, i):
        sh("mount", "-o", "loop", self.disk(i) + ".img", self.disk(i))

    def disk(self, i):
        return f"{WORK}/disk{i}"

    def folder(self, i):
        return self.disk(i) + "/data"

    def door(self, i):
        return f"127.0.0.1:{7400 + i}"

    def spec(self, i):
        return f"{i}=127.0.0.1:{7450 + i},{self.door(i)}"

    def log(self, i):
        return open(f"{WORK}/server{i}.log", errors="replace").read()

    def flags(self, i):
        return [
            "--dir",
            self.folder(i),
            "--cluster",
            "trial",
            "--id",
            str(i),
            *[x for j in sorted({*self.ids, i}) for x in ("--member", self.spec(j))],
        ]

    def start(self, *ids):
        for i in ids:
            out = open(f"{WORK}/server{i}.log", "ab")
            self.procs[i] = subprocess.Popen(
                [BIN, "server", *self.flags(i), "--witness-dir", f"{WORK}/witness/{i}"], stdout=out, stderr=out, env=ENV, group=1000 + i
            )  # so that a firewall rule can name the server
            CHILDREN.append(self.procs[i])

    def kill(self, *ids, sig=signal.SIGKILL):
        for i in ids:
            self.procs[i].send_signal(sig)
        for i in ids:
            if sig in (signal.SIGKILL, signal.SIGTERM):
                self.procs[i].wait()

    def reboot(self, *ids):
        """What a reboot does to the witness."""
        for i in ids:
            shutil.rmtree(f"{WORK}/witness/{i}", ignore_errors=True)

    def cli(self, *args, input=b"", limit=60, at=None):
        env = dict(ENV, DRIFTPROOF_ADDR=",".join(map(self.door, at or self.ids)))
        try:
            r = subprocess.run(
                [BIN, *map(str, args)], input=input, env=env, timeout=limit, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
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
            f"$ driftproof {' '.join(map(str, args))} -> {'still waiting' if rc is None else rc}\n    "
            + out[-1800:].replace("\n", "\n    ")
        )
        return rc, out

    def status(self, at=None):
        out = self.cli("status", "--json", at=at)[1]
        try:
            return json.JSONDecoder().raw_decode(out[out.index("{") :])[0]
        except ValueError:
            return {}

    def leader(self):
        return int(self.status().get("leader") or 0)

    def call(self, i, method, body, timeout=3):
        h = http.client.HTTPConnection(self.door(i), timeout=timeout)
        try:
            h.request("POST", "/driftproof.v1.Driftproof/" + method, json.dumps(body), {"Content-Type": "application/json"})
            r = h.getresponse()
            return r.status, json.loads(r.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            return 0, {"code": repr(e)}
        finally:
            h.close()

    def get(self, i, path):
        h = http.client.HTTPConnection(self.door(i), timeout=3)
        try:
            h.request("GET", path)
            r = h.getresponse()
            return r.status, r.read().decode().strip()
        except OSError as e:
            return 0, repr(e)

    def lease(self, i, shard):
        """Returns the fields that an Append needs, and the stream's next number, or None."""
        code, r = self.call(i, "OpenSession", {"leaseMs": 600000, "worker": "trial"})
        if code == 200:
            code, a = self.call(i, "Acquire", {"session": r["session"], "counter": 1, "shards": [shard]})
            if code == 200 and a.get("changes") and "token" in a["changes"][0]:
                g = a["changes"][0]
                return {"session": r["session"], "shardId": g.get("shardId", 0), "token": g["token"]}, int(g["next"])

    def append(self, i, lease, seq, *events, timeout=3):
        return self.call(i, "Append", dict(lease, seq=seq, events=[base64.b64encode(e).decode() for e in events]), timeout)

    def read(self, i, shard, **more):
        code, r = self.call(i, "Read", dict(shard=shard, **more), 10)
        return [(int(e["seq"]), base64.b64decode(e.get("data", ""))) for e in r.get("events", [])] if code == 200 else None


def size(folder):
    return sum(
        os.stat(os.path.join(d, f)).st_blocks * 512 for d, _, fs in os.walk(folder) for f in fs if os.path.exists(os.path.join(d, f))
    )


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


def fill(folder, leave_mb):
    """Another program takes the disk's space."""
    v = os.statvfs(folder)
    with open(folder + "/other", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, v.f_bavail * v.f_frsize - (leave_mb << 20))
