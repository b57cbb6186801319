"""Two ids are removed and added again under b4c77bc. After the upgrade, the third server starts on a disk from between those changes."""

from dp import *

subprocess.run(
    f"git archive --prefix=old/ b4c77bc | tar -xC {WORK} && go build -C {WORK}/old -o released ./cmd/driftproof", shell=True, check=True
)
OLD = WORK + "/old/released"


class Mixed(Cluster):
    """A cluster whose servers each have a program of their own."""

    def __init__(c, n=3, program=BIN, start=True, **kw):
        c.program, c.bins, c.listed = program, {}, None
        super().__init__(0, start=False, **kw)
        c.ids = list(range(1, n + 1))
        for i in c.ids:
            c.make_disk(i)
            c.found(i)
        if start:
            c.start(*c.ids)
            c.must("status", "--wait")

    def found(c, i):
        subprocess.run([c.program, "found", *c.flags(i)], check=True, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def flags(c, i):
        return [
            "--dir",
            c.folder(i),
            "--cluster",
            "trial",
            "--id",
            str(i),
            *[x for j in sorted({*(c.listed or c.ids), i}) for x in ("--member", c.spec(j))],
        ]

    def start(c, *ids):
        for i in ids:
            out = open(f"{WORK}/server{i}.log", "ab")
            c.procs[i] = subprocess.Popen(
                [c.bins.get(i, c.program), "server", *c.flags(i), "--witness-dir", f"{WORK}/witness/{i}"],
                stdout=out,
                stderr=out,
                env=ENV,
                group=1000 + i,
            )
            CHILDREN.append(c.procs[i])

    def roll(c, program, ids=None):
        for i in ids or c.ids:
            c.kill(i, sig=signal.SIGTERM)
            c.bins[i] = program
            c.start(i)
            c.must("status", "--wait")


c = Mixed(3, OLD)
c.must("append", "s", input=b"one\n")
for i in (3, 2):
    c.must("member", "remove", i, at=[1])
    c.kill(i)
    c.reboot(i)
    shutil.rmtree(c.disk(i))
    c.ids.remove(i)
c.must("append", "other", input=b"x\n")
image(c, 1)
assert grow(c, 2, 3)
c.roll(BIN)
c.program = BIN
c.must("append", "s", input=b"two\nthree\n")
time.sleep(1)
before = c.read(2, "s")
c.kill(1, 2, 3)
c.reboot(1)
roll_back(c, 1)
if not CONTROL:
    c.start(2)
time.sleep(1)
c.start(1)
time.sleep(3)
c.show("status")
if c.show("append", "s", input=b"other\n")[0] != 0:
    verdict(False, "the cluster waits")
after = c.read(1, "s")
verdict(after[:3] != before, f"confirmed were {before}, and the old disk serves {after}")
