"""A TCP load balancer on 127.0.0.1 that takes its backends in turn, and passes over those that refuse a connection."""

import contextlib
import socket
import threading


class Balancer:
    def __init__(self, port, backends, host="127.0.0.1"):
        self.addr, self.backends, self.picks = f"{host}:{port}", list(backends), []
        self.turn = 0
        threading.Thread(target=self.serve, args=(socket.create_server((host, port)),), daemon=True).start()

    def serve(self, listener):
        while True:
            client = listener.accept()[0]
            for _ in self.backends:
                backend = self.backends[self.turn % len(self.backends)]
                self.turn += 1
                with contextlib.suppress(OSError):
                    door = socket.create_connection(("127.0.0.1", backend))
                    break
            else:
                client.close()
                continue
            self.picks.append(backend)
            for pair in (client, door), (door, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for s in source, sink:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)
