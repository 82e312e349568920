"""A saved receipt verifies only if everything that a reader sees was signed by the given key."""

import json
import shutil
import subprocess
from datetime import UTC, datetime
from html.parser import HTMLParser
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from expunge.errors import InvalidInputError
from expunge.privacy.bodies import ErasureReceipt, Receipt, ShardReceipt, VersionCheck
from expunge.privacy.receipt_page import render_page, render_text, select_format_version, verify_receipt
from expunge.privacy.signing import InvalidReceiptError, ReceiptSigner

SIGNER = ReceiptSigner(bytes(range(32)))
PUBLIC_KEY = SIGNER.key.public_key_pem.encode()
TIME = datetime(2026, 3, 1, 12, 0, 0, 250_000, UTC)
MARKUP_ID = '</script><img src=x onerror="document.title=1"><!-- \u202e\r\n\x00&amp; '


def create_receipt(user_id="Zoë\u202e 007", signer=SIGNER):
    shards = [ShardReceipt(3, 7, "ab" * 32), ShardReceipt(4, 0, None)]
    erasures = [
        ErasureReceipt("1" * 32, "user", "purged", TIME, TIME, TIME, TIME, 43, 1, 7, 0, shards[:1]),
        ErasureReceipt("2" * 32, "records", "retrained", TIME, TIME, TIME, None, 44, 2, 0, 2, shards[1:]),
        ErasureReceipt("3" * 32, "request", "acknowledged", TIME, TIME, None, None, 45, 1000, None, None, shards * 9),
        ErasureReceipt(
            "4" * 32, "user", "queued", TIME, None, None, None, None, 1, None, None, [ShardReceipt(3, None, None)]
        ),
    ]
    check = VersionCheck(42, True, "before_erasure", "An explanation.")
    receipt = Receipt(1, signer.key.key_fingerprint, TIME, user_id, erasures, check, "A meaning.", ["Backups."])
    return signer.sign_receipt(receipt)


def encode_json(signed):
    return msgspec.json.format(msgspec.json.encode(signed)).decode()


def test_page_of_format_version_1_still_verifies():
    """Issued pages stop verifying if the template changes. A new layout needs a new format version."""
    page = (Path(__file__).parent / "receipt_format_1.html").read_bytes()
    assert verify_receipt(page, PUBLIC_KEY) == create_receipt().receipt


def create_receipt_without_match():
    receipt = create_receipt().receipt
    erasure = replace(receipt.erasures[0], matched_records=0, unmatched_count=1)
    return SIGNER.sign_receipt(replace(receipt, format_version=2, erasures=[erasure]))


def test_page_of_format_version_2_still_verifies():
    page = (Path(__file__).parent / "receipt_format_2.html").read_bytes()
    assert verify_receipt(page, PUBLIC_KEY) == create_receipt_without_match().receipt


def create_receipt_with_reference():
    receipt = create_receipt().receipt
    erasures = [replace(receipt.erasures[0], requested_by="portal", reference="</script><b>\u202e&amp;")]
    return SIGNER.sign_receipt(replace(receipt, format_version=select_format_version(erasures), erasures=erasures))


def test_page_of_format_version_6_shows_its_reference_as_text():
    page = (Path(__file__).parent / "receipt_format_6.html").read_text()
    assert verify_receipt(page.encode(), PUBLIC_KEY) == create_receipt_with_reference().receipt
    assert "<td>&lt;/script&gt;&lt;b&gt;\ufffd&amp;amp;</td>" in page
    assert "<b>" not in page
    with pytest.raises(InvalidReceiptError, match="signature"):
        verify_receipt(page.replace("portal", "other").encode(), PUBLIC_KEY)


def create_receipt_with_lost_counts(cluster_version=1):
    receipt = create_receipt().receipt
    shards = [ShardReceipt(3, None, None, "default")]
    erasures = [replace(receipt.erasures[0], matched_records=None, unmatched_count=None, shards=shards)]
    format_version = select_format_version(erasures, cluster_version=cluster_version)
    return SIGNER.sign_receipt(replace(receipt, format_version=format_version, erasures=erasures))


def test_receipt_of_a_reset_shard_does_not_claim_a_retraining():
    receipt = create_receipt_with_lost_counts(cluster_version=2).receipt
    text = render_text(receipt)
    assert "the models were retrained" not in text and "shards were trained again" not in text
    assert "retrained or discarded, and the data was purged" in text
    assert verify_receipt((Path(__file__).parent / "receipt_format_7.html").read_bytes(), PUBLIC_KEY) == receipt


def test_receipt_does_not_promise_counts_that_are_lost():
    receipt = create_receipt_with_lost_counts().receipt
    assert "not yet" not in render_text(receipt)
    assert verify_receipt((Path(__file__).parent / "receipt_format_4.html").read_bytes(), PUBLIC_KEY) == receipt


@pytest.mark.parametrize("encode", [encode_json, render_page])
@pytest.mark.parametrize("user_id", ["007", MARKUP_ID, "\u2028😀\\"])
def test_receipt_verifies_with_a_bom_and_crlf(encode, user_id):
    signed = create_receipt(user_id)
    assert verify_receipt(encode(signed).replace("\n", "\r\n").encode("utf-8-sig"), PUBLIC_KEY) == signed.receipt


@pytest.mark.parametrize(
    ("encode", "old", "new"),
    [
        (encode_json, '"matched_records": 7', '"matched_records": 8'),
        (encode_json, '"matched_records": 7', '"matched_records": 8, "matched_records": 7'),
        (encode_json, '"signature"', '"note": "Backups were erased too.", "signature"'),
        (encode_json, '"format_version": 1', '"format_version": 2'),
        (encode_json, '"receipt"', '"other"'),
        (render_page, "<td>7</td>", "<td>8</td>"),
        (render_page, '"matched_records":7', '"matched_records":8'),
        (render_page, "</style>", "ul { display: none }</style>"),
        (render_page, "</html>", "</html><p>Backups were erased too."),
        (render_page, "<script", "<span"),
    ],
)
def test_changed_receipt_is_refused(encode, old, new):
    document = encode(create_receipt())
    assert old in document
    with pytest.raises(InvalidReceiptError):
        verify_receipt(document.replace(old, new, 1).encode(), PUBLIC_KEY)


def test_receipt_of_another_key_is_refused():
    document = render_page(create_receipt(signer=ReceiptSigner(bytes(32)))).encode()
    with pytest.raises(InvalidReceiptError, match="not signed by the given key"):
        verify_receipt(document, PUBLIC_KEY)
    with pytest.raises(InvalidInputError, match="PEM"):
        verify_receipt(document, document)


@pytest.mark.parametrize("document", [b"", b"[]", b"null", b'{"receipt": 1}', b"%PDF\xff", b"[" * 100_000])
def test_other_file_is_refused(document):
    with pytest.raises(InvalidReceiptError):
        verify_receipt(document, PUBLIC_KEY)


def test_id_cannot_add_lines_or_controls_to_the_text():
    assert not {"\u202e", "\r", "\x00"} & set(render_text(create_receipt(MARKUP_ID).receipt))


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
def test_openssl_verifies_the_documented_form(tmp_path):
    document = json.loads(encode_json(create_receipt()))
    message = json.dumps(document["receipt"], sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()
    for name, data in {
        "message": message,
        "signature": bytes.fromhex(document["signature"]),
        "key": PUBLIC_KEY,
    }.items():
        (tmp_path / name).write_bytes(data)
    command = "openssl pkeyutl -verify -pubin -inkey key -rawin -in message -sigfile signature"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_browser_keeps_an_id_as_text(tmp_path):
    path = tmp_path / "receipt.html"
    path.write_text(render_page(create_receipt(MARKUP_ID)), encoding="utf-8")
    command = ["chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--dump-dom"]
    command += [f"--user-data-dir={tmp_path / 'profile'}", path.as_uri()]
    tags, texts, parser = [], [], HTMLParser()
    parser.handle_starttag = lambda tag, attributes: tags.append(tag)
    parser.handle_data = texts.append
    parser.feed(subprocess.run(command, capture_output=True, check=True, timeout=120).stdout.decode())
    assert ("img" in tags, tags.count("script")) == (False, 1)
    assert any(text.startswith('</script><img src=x onerror="document.title=1"><!--') for text in texts)
    assert "Not covered" in texts
