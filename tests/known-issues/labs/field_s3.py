"""A real minio (from PATH) on loopback, behind a relay that a case can make misbehave."""

import contextlib
import http.client
import http.server
import os
import threading

from labs.field_net import HOST, get, within

MINIO, RELAY = 8900, 8901


class Bucket:
    """`meddle(method, path, headers, forward)` gives the status, headers and body of an answer,
    or None to hang up."""

    def __init__(self, net, host=HOST):
        self.meddle, self.objects = (
            lambda method, path, headers, forward: forward(),
            net.scratch / "minio/tally",
        )
        self.objects.mkdir(parents=True)
        env = {
            **os.environ,
            "MINIO_ROOT_USER": "tally-test",
            "MINIO_ROOT_PASSWORD": "tally-test-secret",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "HOME": str(net.scratch),
        }
        net.spawn(
            "minio",
            "server",
            "--quiet",
            "--address",
            f"{HOST}:{MINIO}",
            self.objects.parent,
            log="minio",
            env=env,
        )

        def is_up():
            with contextlib.suppress(OSError):
                return get(MINIO, "/minio/health/cluster")[0] == 200

        assert within(60, is_up), "minio did not start"
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

                def forward():
                    with contextlib.closing(
                        http.client.HTTPConnection(HOST, MINIO, timeout=30)
                    ) as link:
                        link.request(self.command, self.path, body or None, dict(self.headers))
                        answer = link.getresponse()
                        return answer.status, dict(answer.getheaders()), answer.read()

                if (
                    answer := bucket.meddle(self.command, self.path, self.headers, forward)
                ) is None:
                    self.close_connection = True
                    return
                status, headers, data = answer
                self.send_response_only(status)
                for name, value in headers.items():
                    if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                        self.send_header(name, value)
                self.send_header(
                    "Content-Length",
                    headers.get("Content-Length", 0) if self.command == "HEAD" else len(data),
                )
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(data)

            do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve

            def log_message(self, *_):
                pass

        class Relay(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        threading.Thread(target=Relay((host, RELAY), Handler).serve_forever, daemon=True).start()
        self.keys = net.file(
            "store.toml", 'access_key_id = "tally-test"\nsecret_access_key = "tally-test-secret"\n'
        )
        net.operate(
            "backup set-store",
            "s3://tally/net",
            f"--endpoint=http://{host}:{RELAY}",
            f"--keys={self.keys}",
        )


def back_up_often(net, blocks=40):
    for node in net.replicas:
        path = net.folder / node / "node.toml"
        text = path.read_text().replace("[settings]\n", "")
        head, mark, store = text.partition("[settings.store]")
        path.write_text(f"{head}\n[settings]\ncheckpoint_blocks = {blocks}\n{mark}{store}")
