"""Requests the XML documents of a bucket that obstore does not request, or does not expose.

obstore signs each URL, so every source of credentials works as it does for objects.
"""

import functools
import ssl
from collections.abc import Mapping
from datetime import timedelta
from typing import Any
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

import aiohttp
import obstore
from obstore.store import S3Store
from yarl import URL

from expunge.storage.bucket.s3_client import REQUEST_TIMEOUT_SECONDS, S3Error, hide_client_variables, translate_errors

# The clock difference that S3 permits for other requests.
_SIGNATURE_LIFETIME = timedelta(minutes=15)
_Options = tuple[tuple[str, Any], ...]


async def fetch_document(store: S3Store, query: Mapping[str, str], root_tag: str) -> ElementTree.Element:
    """Return the reply to `GET /BUCKET?QUERY` without namespaces. Raises S3Error unless its root is `root_tag`."""
    query_text, client_options = urlencode(query, quote_via=quote), dict(store.client_options or {})
    with translate_errors():
        signer, tls_context = _create_signer(_freeze_options(store.config), _freeze_options(client_options), query_text)
        url = await obstore.sign_async(signer, "GET", "", _SIGNATURE_LIFETIME)
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)) as session,
            session.get(URL(url, encoded=True), ssl=tls_context, allow_redirects=False) as response,
        ):
            status, body = response.status, await response.read()
    except (aiohttp.ClientError, OSError) as error:  # The message can quote the signed URL.
        raise S3Error(f"S3: GET ?{query_text} failed with {type(error).__name__}") from None
    try:
        document = ElementTree.fromstring(body)
    except ElementTree.ParseError:
        raise S3Error(f"S3: GET ?{query_text} returned {status=} without an XML document", status) from None
    for element in document.iter():
        element.tag = element.tag.rpartition("}")[2]
    if status != 200 or document.tag != root_tag:
        error_code = document.findtext("Code", "")
        message = f"S3 {error_code or document.tag}: GET ?{query_text} returned {status=} without a {root_tag}"
        raise S3Error(message, status, error_code)
    return document


def get_key_prefix(store: S3Store) -> str:
    """Return the start of each key of `store`."""
    return f"{store.prefix}/" if store.prefix else ""


def _freeze_options(options: Mapping[str, Any]) -> _Options:
    return tuple(sorted(options.items()))


@functools.lru_cache(maxsize=64)  # A signer keeps the credentials of a role until they expire.
def _create_signer(config: _Options, client_options: _Options, query_text: str) -> tuple[S3Store, ssl.SSLContext]:
    """obstore takes no query, but signs that of an endpoint. The path that it appends becomes the URL's fragment."""
    options: dict[str, Any] = dict(config)
    options["endpoint"] = f"{options['endpoint'].rstrip('/')}/{options['bucket']}?{query_text}#"
    options |= {"virtual_hosted_style_request": True, "client_options": dict(client_options)}
    tls_context = ssl.create_default_context()
    tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    if authorities := options["client_options"].get("root_certificate"):
        tls_context.load_verify_locations(cadata=authorities.decode("ascii", "ignore"))
    with hide_client_variables():
        return S3Store(**options, retry_config={"max_retries": 0}), tls_context
