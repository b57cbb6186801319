from op import *

# The next release differs only in the version that it supports.
source = open("internal/version/program.go").read()
newest = int(re.search(r"\tNewest = (\d+)\n", source).group(1))
edits = {"internal/version/program.go": source.replace(f"\tNewest = {newest}\n", f"\tNewest = {newest + 1}\n")}
for path in glob.glob("internal/net/wire/*.go"):
    if f"{newest}: KindHeads}}" in (text := open(path).read()):
        edits[path] = text.replace(f"{newest}: KindHeads}}", f"{newest}: KindHeads, {newest + 1}: KindHeads}}")
for n, (path, text) in enumerate(edits.items()):
    open(f"{WORK}/{n}.go", "w").write(text)
json.dump({"Replace": {os.path.abspath(path): f"{WORK}/{n}.go" for n, path in enumerate(edits)}}, open(WORK + "/overlay.json", "w"))
NEXT = WORK + "/next"
sh("go", "build", "-overlay", WORK + "/overlay.json", "-buildvcs=false", "-o", NEXT, "./cmd/driftproof")

c = Cluster(gateways=1)
for i in c.servers:  # the gateway is forgotten
    c.stop(i)
    c.start(i, program=NEXT)
    c.healthy()
if not CONTROL:  # it still reaches the two followers
    nft(
        "table inet t { chain o { type filter hook output priority 0; meta skgid 1101 ip daddr %s tcp dport 7450 drop; }}"
        % c.host(c.leader())
    )
time.sleep(8)
listed = [p for p in c.status()["programs"] if p["newest_version"] == newest]
c.show("status")
rc, out = c.show("upgrade", "finish")
if not CONTROL:
    nft("delete table inet t")
until(lambda: c.procs[101].poll() is not None, 8)
verdict(
    rc == 0,
    f"status lists {[p['node'] for p in listed]} on the old release, `upgrade finish` exits {rc}, and the gateway "
    + ("runs" if c.procs[101].poll() is None else "has exited"),
)
