"""An S3 server and credential endpoints on loopback, with AWS's documented responses. It verifies no signature."""

import json
import re
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit

from expunge.config import S3Config

XML_DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>\n'
ROLE_CREDENTIALS = {"AccessKeyId": "ROLEKEY", "SecretAccessKey": "secret", "Expiration": "2099-01-01T00:00:00Z"}
SESSION_TOKEN = "session-token"
PAGE_SIZE = 1000
CONFIGURATION_TAGS = {"replication": "ReplicationConfiguration", "lifecycle": "LifecycleConfiguration"}


class MockS3(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.config = S3Config(f"http://127.0.0.1:{self.server_port}", "test", "mock-key-id", "mock-secret-key")
        self.objects: dict[str, bytes] = {}
        self.version_id: str | None = None
        # The XML of the rules, by a value of CONFIGURATION_TAGS.
        self.rules: dict[str, str] = {}
        # Listings ascend by this function of the key.
        self.get_sort_key: Callable[[str], Any] = str
        # Runs before each request, and may block. A status and an error code replace the response.
        self.intercept_request: Callable[[RequestHandler], tuple[int, str] | None] = lambda request: None


class RequestHandler(BaseHTTPRequestHandler):
    server: MockS3

    def handle_request(self) -> None:
        url = urlsplit(self.path)
        self.key, self.query = unquote(url.path).removeprefix("/test/"), parse_qs(url.query, keep_blank_values=True)
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        objects = self.server.objects
        if error := self.server.intercept_request(self):
            self.send_error_document(*error)
        elif not url.path.startswith("/test"):
            self.send_credentials(url.path)
        elif self.command == "PUT":
            objects[self.key] = self.body
            self.send_body(200, b"", {"x-amz-version-id": self.server.version_id} if self.server.version_id else {})
        elif self.command == "DELETE":
            objects.pop(self.key, None)
            self.send_body(204, b"", {})
        elif "delete" in self.query:  # Some services lack DeleteObjects.
            self.send_error_document(400, "NotImplemented")
        elif tag := next((CONFIGURATION_TAGS[name] for name in self.query if name in CONFIGURATION_TAGS), None):
            if tag in self.server.rules:
                self.send_xml(200, tag, self.server.rules[tag])
            else:
                self.send_error_document(404, f"NoSuch{tag}")
        elif "list-type" in self.query:
            self.send_listing()
        elif self.key not in objects:
            self.send_error_document(404, "NoSuchKey")
        elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            data = objects[self.key]
            start, end = int(match[1]), min(int(match[2]), len(data) - 1)
            self.send_body(206, data[start : end + 1], {"Content-Range": f"bytes {start}-{end}/{len(data)}"})
        else:
            self.send_body(200, objects[self.key], {})

    do_GET = do_DELETE = do_PUT = do_POST = handle_request  # noqa: N815

    def send_listing(self) -> None:
        query = {name: values[0] for name, values in self.query.items()}
        prefix, offset = query.get("prefix", ""), query.get("continuation-token") or query.get("start-after", "")
        items = {}
        for key, data in sorted(self.server.objects.copy().items()):
            if not key.startswith(prefix):
                continue
            name, delimiter, _ = key.removeprefix(prefix).partition("/")
            if delimiter and "delimiter" in query:
                items[f"{prefix}{name}/"] = f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
            else:
                items[key] = (
                    f"<Contents><Key>{key}</Key><Size>{len(data)}</Size>"
                    "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                )
        get_sort_key = self.server.get_sort_key
        keys = sorted(
            (key for key in items if not offset or get_sort_key(key) > get_sort_key(offset)), key=get_sort_key
        )
        content = "".join(items[key] for key in keys[:PAGE_SIZE])
        if len(keys) > PAGE_SIZE:
            content += f"<NextContinuationToken>{keys[PAGE_SIZE - 1]}</NextContinuationToken>"
        self.send_xml(200, "ListBucketResult", content)

    def send_credentials(self, path: str) -> None:
        if "Action" in self.query:
            fields = ROLE_CREDENTIALS | {"SessionToken": SESSION_TOKEN}
            text = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
            result_tag = "AssumeRoleWithWebIdentityResult"
            result = f"<{result_tag}><Credentials>{text}</Credentials></{result_tag}>"
            self.send_xml(200, "AssumeRoleWithWebIdentityResponse", result)
        else:
            bodies = {"/latest/api/token": "metadata-token", "/latest/meta-data/iam/security-credentials/": "role"}
            self.send_body(200, bodies.get(path, json.dumps(ROLE_CREDENTIALS | {"Token": SESSION_TOKEN})).encode(), {})

    def send_error_document(self, status: int, error_code: str) -> None:
        self.send_xml(status, "Error", f"<Code>{error_code}</Code><Message>Injected.</Message>")

    def send_xml(self, status: int, tag: str, content: str) -> None:
        self.send_body(status, f"{XML_DECLARATION}<{tag}>{content}</{tag}>".encode(), {})

    def send_body(self, status: int, body: bytes, headers: dict[str, str]) -> None:
        with suppress(ConnectionError):  # The client may have timed out.
            self.send_response_only(status)
            for name, value in (headers | {"Content-Length": str(len(body)), "ETag": '"1"'}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)


@contextmanager
def run_mock_s3(tls_context: ssl.SSLContext | None = None) -> Iterator[MockS3]:
    with MockS3() as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
