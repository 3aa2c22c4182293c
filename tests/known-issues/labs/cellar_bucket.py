"""A bucket in memory on loopback, which speaks enough of S3. It can be slow or silent, or refuse
calls."""

import hashlib
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit


class Bucket:
    def __init__(self, net):
        self.objects, self.delay, self.calls, self.refuses = {}, 0.0, 0, False
        self.answers = threading.Event()
        self.answers.set()
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def send(self, code, body=b"", **headers):
                self.send_response(code)
                for name, value in {"Content_Length": len(body), **headers}.items():
                    self.send_header(name.replace("_", "-"), str(value))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body)

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                bucket.answers.wait()
                time.sleep(bucket.delay)
                bucket.calls += 1
                if bucket.refuses:
                    return self.send(503)
                url, objects = urlsplit(self.path), bucket.objects
                key, query = unquote(url.path)[len("/bucket/") :], parse_qs(url.query)
                if "list-type" in query:
                    prefix = query.get("prefix", [""])[0]
                    found = {k: v for k, v in list(objects.items()) if k.startswith(prefix)}
                    folders = {
                        prefix + k[len(prefix) :].split("/")[0] + "/"
                        for k in found
                        if "/" in k[len(prefix) :]
                    }
                    rows = [
                        f"<Contents><Key>{k}</Key><Size>{len(v)}</Size><LastModified>2020-01-01T00:00:00Z"
                        "</LastModified></Contents>"
                        for k, v in sorted(found.items())
                        if "/" not in k[len(prefix) :]
                    ]
                    rows += [
                        f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"
                        for it in sorted(folders)
                    ]
                    return self.send(
                        200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
                    )
                if self.command == "PUT":
                    if self.headers.get("If-None-Match") and key in objects:
                        return self.send(412)
                    objects[key] = body
                    return self.send(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')
                if self.command == "DELETE":
                    objects.pop(key, None)
                    return self.send(204)
                if (data := objects.get(key)) is None:
                    return self.send(404)
                about = {"ETag": '"1"', "Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
                if not (span := self.headers.get("Range")):
                    return self.send(200, data, **about)
                first, last = map(int, span[len("bytes=") :].split("-"))
                if first >= len(data):
                    return self.send(416)
                last = min(last, len(data) - 1)
                self.send(
                    206,
                    data[first : last + 1],
                    Content_Range=f"bytes {first}-{last}/{len(data)}",
                    **about,
                )

            do_GET = do_PUT = do_HEAD = do_DELETE = serve

        class Server(ThreadingHTTPServer):
            request_queue_size = socket.SOMAXCONN

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.net, self.endpoint = net, f"http://127.0.0.1:{server.server_address[1]}"

    def give_to_replicas(self, settings, local_bytes):
        """The notary is kept apart, in a folder."""
        net, keys = self.net, self.net.scratch / "store.toml"
        keys.write_text('access_key_id = "test"\nsecret_access_key = "testtesttest"\n')
        (net.scratch / "notary").mkdir()
        net.operate(
            "backup set-store",
            "s3://bucket/tally",
            f"--endpoint={self.endpoint}",
            f"--keys={keys}",
            f"--notary={net.scratch / 'notary'}",
        )
        for node in net.all("replica"):
            store = (net.folder / node / "node.toml").read_text().split("[settings.store]")[1]
            net.configure(node, f"{settings}\n[settings.store]\nlocal_bytes = {local_bytes}{store}")
        return self
