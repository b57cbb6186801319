"""The Go client appends one batch of 4 MiB over a link that passes a steady 60 kB/s, which takes about 70 s."""

from dp import *

for limit in "tcp_wmem", "tcp_rmem":  # as small as TCP keeps them on such a link
    open("/proc/sys/net/ipv4/" + limit, "w").write("4096 32768 65536")
subprocess.run("ip link set lo mtu 1500".split(), check=True)
c = Cluster(servers=1)
over = False


def link(port, name):
    def pump(source, sink, direction):
        began, moved = time.time(), 0
        try:
            while data := source.recv(1400):
                sink.sendall(data)
                moved += len(data)
                time.sleep(len(data) / 60_000)
        except OSError:
            pass
        if moved > 100_000 and not over:
            say(f"{name}: a connection ended after {time.time() - began:.0f} s and {moved} bytes {direction}")
        for s in source, sink:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    listener = socket.create_server(("127.0.0.1", port))
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", c.port))
        threading.Thread(target=pump, args=[near, far, "up"], daemon=True).start()
        threading.Thread(target=pump, args=[far, near, "down"], daemon=True).start()


threading.Thread(target=link, args=[7500, "append"], daemon=True).start()
time.sleep(0.2)
writer = spawn("append", os.environ["PROGRAM"], "127.0.0.1:7500", 2 if CONTROL else 4, env=c.env)
until(lambda: writer.poll() is not None, 140)
over = True
if writer.poll():
    raise SystemExit("set-up: " + log("append"))
verdict(writer.poll() is None, log("append").strip() if writer.poll() == 0 else "the append was not stored after 140 s, and gave no error")
