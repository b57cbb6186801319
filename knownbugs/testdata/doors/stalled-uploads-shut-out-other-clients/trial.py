"""One client has 70 appends of 4 MiB under way over HTTP when its network stalls. Another client then appends 100 KB."""

from dp import *

c = Cluster()
key, other = c.new_key("importer", "write"), c.new_key("scanner", "write")
body = json.dumps({**c.lease("import", key=key), "seq": 1, "events": [b64(bytes(1 << 20))] * 4}).encode()
head = (
    f"POST /driftproof.v1.Driftproof/Append HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {key}\r\n"
    f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
).encode()
held = []
for i in range(30 if CONTROL else 70):
    s = c.tls().wrap_socket(socket.create_connection(("127.0.0.1", c.port)), server_hostname="127.0.0.1")
    held.append(s)
    try:
        s.sendall(head + body[: (4 << 20) + 2048])
    except OSError:
        pass
    time.sleep(0.03)
append = {**c.lease("dock", key=other), "seq": 1, "events": [b64(b"x" * 100_000)]}
for tries in range(1, 31):
    status, code, reply = c.call("Append", append, key=other)
    if status == 200:
        verdict(False, f"the other client's append was stored at try {tries}")
    if status:
        refusal = reply["message"]
    time.sleep(1)
verdict(True, f"the other client was refused 30 times in 30 s: {refusal}")
