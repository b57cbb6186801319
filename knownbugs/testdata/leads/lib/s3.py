"""A small S3 server in memory. Its link can be given a speed, which is the same in both directions."""

import hashlib, http.server, re, threading, time, urllib.parse


class S3(http.server.ThreadingHTTPServer):
    daemon_threads = True

    def __init__(self, port=9000):
        super().__init__(("127.0.0.1", port), Handler)
        self.objects, self.uploads, self.speed, self.fault = {}, {}, None, None
        self.url = f"s3://history/a?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def size(self):
        return sum(map(len, list(self.objects.values())))

    def handle_error(self, *_):
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def carry(self, n):
        if self.server.speed:
            time.sleep(n / self.server.speed)

    def reply(self, status, body=b"", **headers):
        body = body.encode() if isinstance(body, str) else body
        self.carry(len(body))
        self.send_response(status)
        for k, v in {"Content-Length": len(body), "Last_Modified": "Mon, 02 Jan 2006 15:04:05 GMT", "ETag": '"0"', **headers}.items():
            self.send_header(k.replace("_", "-"), str(v))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def error(self, status, code):
        self.reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")

    def body(self):
        raw = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while "Transfer-Encoding" in self.headers:
            size = int(self.rfile.readline(), 16)
            raw += self.rfile.read(size + 2)[:size]
            if not size:
                break
        self.carry(len(raw))
        if not raw or not self.headers.get("X-Amz-Content-Sha256", "").startswith("STREAMING"):
            return raw
        parts, at = [], 0
        while True:
            line = raw.index(b"\r\n", at)
            if not (size := int(raw[at:line].split(b";")[0], 16)):
                return b"".join(parts)
            parts.append(raw[line + 2 : line + 2 + size])
            at = line + 4 + size

    def serve(self):
        s, url = self.server, urllib.parse.urlsplit(self.path)
        q = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        key, data = urllib.parse.unquote(url.path).partition("/history")[2].lstrip("/"), self.body()
        if s.fault and (failure := s.fault(self.command, key)):
            return self.error(*failure)
        if not key:
            if "uploads" in q:
                rows = "".join(
                    f"<Upload><Key>{k}</Key><UploadId>{u}</UploadId></Upload>"
                    for u, (k, _) in list(s.uploads.items())
                    if k.startswith(q.get("prefix", ""))
                )
                return self.reply(200, f"<ListMultipartUploadsResult>{rows}</ListMultipartUploadsResult>")
            if "versions" in q:
                return self.reply(200, "<ListVersionsResult></ListVersionsResult>")
            rows = "".join(
                f"<Contents><Key>{k}</Key><Size>{len(v)}</Size></Contents>"
                for k, v in sorted(list(s.objects.items()))
                if k.startswith(q.get("prefix", ""))
            )
            return self.reply(200, f"<ListBucketResult>{rows}</ListBucketResult>")
        if "uploads" in q:
            upload = hashlib.md5(f"{key}{time.time()}".encode()).hexdigest()
            s.uploads[upload] = (key, {})
            return self.reply(200, f"<InitiateMultipartUploadResult><UploadId>{upload}</UploadId></InitiateMultipartUploadResult>")
        if upload := q.get("uploadId"):
            if upload not in s.uploads:
                return self.error(404, "NoSuchUpload")
            if self.command == "PUT":
                s.uploads[upload][1][int(q["partNumber"])] = data
                return self.reply(200)
            _, parts = s.uploads.pop(upload)
            if self.command == "DELETE":
                return self.reply(204)
            s.objects[key] = b"".join(parts[n] for n in sorted(parts))
            return self.reply(
                200, f"<CompleteMultipartUploadResult><Bucket>history</Bucket><Key>{key}</Key></CompleteMultipartUploadResult>"
            )
        if self.command == "PUT":
            s.objects[key] = data
            return self.reply(200)
        if self.command == "DELETE":
            s.objects.pop(key, None)
            return self.reply(204)
        if (whole := s.objects.get(key)) is None:
            return self.error(404, "NoSuchKey")
        if m := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            a, b = int(m[1]), min(int(m[2]), len(whole) - 1)
            return (
                self.reply(206, whole[a : b + 1], Content_Range=f"bytes {a}-{b}/{len(whole)}")
                if a <= b
                else self.error(416, "InvalidRange")
            )
        self.reply(200, whole)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve
