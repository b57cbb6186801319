"""An S3 server in memory, after Amazon's API reference: paged listings, versions, and uploads in parts."""

import email.utils, hashlib, http.server, itertools, re, ssl, threading, time, urllib.parse


class S3(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self, port=9000, versioned=False, tls=None):
        super().__init__(("127.0.0.1", port), Handler)
        self.versions, self.uploads, self.versioned, self.page = (
            {},
            {},
            versioned,
            1000,
        )  # versions: key -> [(id, bytes or None)], oldest first
        self.lock, self.ids, self.log = threading.RLock(), itertools.count(1), []
        self.before = lambda request: False  # may answer a request itself, and then returns True
        self.upstream = None  # bytes a second, shared by all uploads
        self.link, self.link_free, self.received = threading.Lock(), 0, 0
        self.clock = time.time
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*tls)
            self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.endpoint = f"endpoint=http{'s' if tls else ''}://127.0.0.1:{port}&region=us-east-1"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def url(self, prefix):
        return f"s3://history/{prefix}?{self.endpoint}"

    def objects(self):
        with self.lock:
            return {k: v[-1][1] for k, v in self.versions.items() if v and v[-1][1] is not None}

    def store(self, key, data):
        with self.lock:
            version = f"v{next(self.ids):08}" if self.versioned is True else "null"  # versioned may also be "suspended"
            self.versions[key] = [v for v in self.versions.get(key, []) if v[0] != version] + (
                [(version, data)] if self.versioned or data is not None else []
            )

    def carry(self, n):
        self.received += n
        if self.upstream:
            with self.link:
                self.link_free = done = max(self.link_free, time.time()) + n / self.upstream
            time.sleep(max(0, done - time.time()))

    def handle_error(self, *_):
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def date_time_string(self, _=None):
        return email.utils.formatdate(self.server.clock(), usegmt=True)

    def reply(self, status, body=b"", **headers):
        body = body.encode() if isinstance(body, str) else body
        self.server.log.append((time.time(), self.command, self.key, self.query, status))
        self.send_response(status)
        for k, v in {"Content_Length": len(body), "Last_Modified": "Mon, 02 Jan 2006 15:04:05 GMT", "ETag": '"0"', **headers}.items():
            self.send_header(k.replace("_", "-"), str(v))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def error(self, status, code, message="", more=""):
        return self.reply(
            status, f"<Error><Code>{code}</Code><Message>{message or code}</Message>{more}</Error>", Content_Type="application/xml"
        )

    def body(self):
        pieces, left = [], int(self.headers.get("Content-Length", 0))
        while left:
            if not (piece := self.rfile.read(min(left, 64 << 10))):
                raise ConnectionError
            self.server.carry(len(piece))
            pieces.append(piece)
            left -= len(piece)
        while "Transfer-Encoding" in self.headers:
            size = int(self.rfile.readline(), 16)
            pieces.append(self.rfile.read(size + 2)[:size])
            if not size:
                break
        raw = b"".join(pieces)
        if not raw or not self.headers.get("X-Amz-Content-Sha256", "").startswith("STREAMING"):
            return raw
        parts, at = [], 0
        while True:
            line = raw.index(b"\r\n", at)
            if not (size := int(raw[at:line].split(b";")[0], 16)):
                return b"".join(parts)
            parts.append(raw[line + 2 : line + 2 + size])
            at = line + 4 + size

    def listing(self):
        s, q = self.server, self.query
        prefix = q.get("prefix", "")
        mine = lambda k: k.startswith(prefix) and not (q.get("delimiter") and "/" in k[len(prefix) :])
        if "versioning" in q:
            return self.reply(
                200,
                "<VersioningConfiguration>"
                + {True: "<Status>Enabled</Status>", "suspended": "<Status>Suspended</Status>", False: ""}[s.versioned]
                + "</VersioningConfiguration>",
            )
        if "uploads" in q:
            rows = "".join(f"<Upload><Key>{k}</Key><UploadId>{u}</UploadId></Upload>" for u, (k, _) in list(s.uploads.items()) if mine(k))
            return self.reply(200, f"<ListMultipartUploadsResult><Bucket>history</Bucket>{rows}</ListMultipartUploadsResult>")
        if "versions" in q:
            with s.lock:
                rows = [(k, v, data, i == 0) for k in sorted(s.versions) if mine(k) for i, (v, data) in enumerate(reversed(s.versions[k]))]
            if after := q.get("key-marker"):
                rows = [r for r in rows if r[0] > after or r[0] == after and r[1] < q.get("version-id-marker", "")]
            more = (
                f"<IsTruncated>true</IsTruncated><NextKeyMarker>{rows[s.page - 1][0]}</NextKeyMarker><NextVersionIdMarker>{rows[s.page - 1][1]}</NextVersionIdMarker>"
                if len(rows) > s.page
                else ""
            )
            text = "".join(
                f"<{t}><Key>{k}</Key><VersionId>{v}</VersionId><IsLatest>{str(latest).lower()}</IsLatest></{t}>"
                for k, v, data, latest in rows[: s.page]
                for t in ["DeleteMarker" if data is None else "Version"]
            )
            return self.reply(200, f"<ListVersionsResult><Name>history</Name>{more}{text}</ListVersionsResult>")
        rows = [(k, len(v)) for k, v in sorted(s.objects().items()) if mine(k) and k > q.get("continuation-token", "")]
        more = (
            f"<IsTruncated>true</IsTruncated><NextContinuationToken>{rows[s.page - 1][0]}</NextContinuationToken>"
            if len(rows) > s.page
            else ""
        )
        folders = (
            ""
            if more
            else "".join(
                f"<CommonPrefixes><Prefix>{prefix}{f}/</Prefix></CommonPrefixes>"
                for f in sorted({k[len(prefix) :].split("/")[0] for k in s.objects() if k.startswith(prefix) and not mine(k)})
            )
        )
        keys = "".join(f"<Contents><Key>{k}</Key><Size>{n}</Size></Contents>" for k, n in rows[: s.page])
        return self.reply(
            200,
            f"<ListBucketResult><Name>history</Name><Prefix>{prefix}</Prefix><KeyCount>{len(rows[: s.page])}</KeyCount><MaxKeys>1000</MaxKeys>"
            f"{more or '<IsTruncated>false</IsTruncated>'}{keys}{folders}</ListBucketResult>",
        )

    def serve(self):
        s, url = self.server, urllib.parse.urlsplit(self.path)
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        self.key = urllib.parse.unquote(url.path).partition("/history")[2].lstrip("/")
        self.data = self.body()
        if not s.before(self):
            self.answer()

    def answer(self):
        s, q, key, data = self.server, self.query, self.key, self.data
        if not key:
            return self.listing()
        if "uploads" in q:
            upload = hashlib.md5(f"{key}{next(s.ids)}".encode()).hexdigest()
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
            s.store(key, b"".join(parts[n] for n in sorted(parts)))
            return self.reply(
                200, f"<CompleteMultipartUploadResult><Bucket>history</Bucket><Key>{key}</Key></CompleteMultipartUploadResult>"
            )
        if self.command == "PUT":
            s.store(key, data)
            return self.reply(200)
        if self.command == "DELETE":
            with s.lock:
                if "versionId" in q:
                    s.versions[key] = [v for v in s.versions.get(key, []) if v[0] != q["versionId"]]
                else:
                    s.store(key, None)
                    if s.versioned:
                        return self.reply(204, x_amz_delete_marker="true", x_amz_version_id=s.versions[key][-1][0])
            return self.reply(204)
        version, whole = (s.versions.get(key) or [(None, None)])[-1]
        if whole is None:
            return self.error(404, "NoSuchKey", "The specified key does not exist.")
        more = {"x_amz_version_id": version} if s.versioned else {}
        if m := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            a, b = int(m[1]), min(int(m[2]), len(whole) - 1)
            return (
                self.reply(206, whole[a : b + 1], Content_Range=f"bytes {a}-{b}/{len(whole)}", **more)
                if a <= b
                else self.error(416, "InvalidRange")
            )
        return self.reply(200, whole, **more)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve
