"""A nats-server with JetStream, and just enough of its text protocol."""

from harness import *


class Nats:
    def __init__(self, port=4222, name="nats", args=()):
        self.port, self.name, self.args, self.url = port, name, args, f"nats://127.0.0.1:{port}"
        self.start()

    def start(self):
        self.process = spawn(
            self.name,
            "nats-server",
            "--jetstream",
            "--store_dir",
            f"{WORK}/{self.name}",
            "--addr",
            "127.0.0.1",
            "--port",
            self.port,
            *self.args,
        )
        self.sock = must(self._dial, 20, "nats-server")
        self.file, self.asked = self.sock.makefile("rb"), 0
        self.file.readline()
        self.sock.sendall(b'CONNECT {"verbose":false}\r\nSUB reply.%d.* 1\r\n' % self.port)

    def _dial(self):
        try:
            return socket.create_connection(("127.0.0.1", self.port), timeout=10)
        except OSError:
            return None

    def request(self, subject, data=b""):
        data = data if isinstance(data, bytes) else json.dumps(data).encode()
        self.asked += 1
        reply = b"reply.%d.%d" % (self.port, self.asked)
        self.sock.sendall(b"PUB %s %s %d\r\n%s\r\n" % (subject.encode(), reply, len(data), data))
        while line := self.file.readline():
            if line.startswith(b"PING"):
                self.sock.sendall(b"PONG\r\n")
            elif line.startswith(b"MSG"):
                body = self.file.read(int(line.split()[-1]) + 2)
                if line.split()[1] == reply:
                    return json.loads(body)
        raise OSError("nats-server hung up")

    def must(self, subject, data=b""):
        answer = self.request(subject, data)
        return unready(f"{subject}: {answer}") if "error" in answer else answer

    def create(self, partition, **config):
        return self.must(
            f"$JS.API.STREAM.CREATE.SCANS_{partition}", {"name": f"SCANS_{partition}", "subjects": [f"scans.{partition}.*"], **config}
        )

    def publish(self, partition, scan, parcel="p"):
        return self.must(f"scans.{partition}.{parcel}", scan.encode())
