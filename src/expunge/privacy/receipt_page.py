"""A receipt as text and as one HTML page, and the verification of a saved receipt.

The page is a function of the signed data that it carries. Verification renders that data again and compares the whole
file, so no text or style can be added or changed. Therefore the output for a format version must never change.
"""

import html
import re
from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple

from expunge.privacy.bodies import BaseReceipt, ErasureReceipt, Receipt, SignedReceipt
from expunge.privacy.signing import InvalidReceiptError, encode_canonical_json, verify_json

# With this many shards, the receipt of one erasure still prints on one sheet.
MAX_LISTED_SHARDS = 16
_FORMAT_7_CLUSTER_VERSION = 2
_DATA_START = '<script type="application/json" id="signed-receipt">'
_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1a1a1a; background: #fff; max-width: 50rem; margin: 2rem auto;
  padding: 0 1rem }
h1 { font-size: 1.6rem; margin: 0 0 .5rem }
h2 { font-size: 1.05rem; margin: 1.4rem 0 .3rem; break-after: avoid; overflow-wrap: anywhere }
p, ul { margin: .3rem 0 }
table { border-collapse: collapse; width: 100%; table-layout: fixed }
tr { break-inside: avoid }
th, td { text-align: left; vertical-align: top; padding: .2rem .6rem .2rem 0; border-bottom: 1px solid #ddd }
th { width: 26%; font-weight: 600 }
td { font: .88em/1.65 ui-monospace, monospace; white-space: pre-wrap; overflow-wrap: anywhere }
@page { margin: 16mm }
@media print { body { font-size: 9.5pt; margin: 0; max-width: none } h2 { margin-top: .9rem } }
"""
_STATE_SUMMARIES = {
    "queued": "Not yet in effect: the request is stored, but predictions may still use the data.",
    "acknowledged": "In effect: no prediction uses the data. Retraining and the purge are not finished.",
    "retrained": "In effect: the models were retrained without the data. The purge is not finished.",
    "purged": "Complete: the models were retrained without the data, and the data was purged.",
}
# A shard whose training fails is reset: it loses its model and the records, and reports no counts.
_LOST_COUNTS_SUMMARIES = _STATE_SUMMARIES | {
    "retrained": "In effect: the models that used the data were retrained or discarded. The purge is not finished.",
    "purged": "Complete: the models that used the data were retrained or discarded, and the data was purged.",
}
_NO_MATCH_SUMMARY = (
    "No records matched: when this erasure was applied, no record remained under the exact id(s) that it names."
    " Records under another spelling are not affected."
)
_BASE_SUMMARY = (
    "The ensemble's models start from these files, which the cluster did not train. No erasure covers the data that"
    " they were trained on."
)
# Everything but visible ASCII and inner spaces. A fixed class, because Unicode's categories change between releases.
_UNUSUAL_CHARACTER = re.compile(r"[^!-~ ]|\A | \Z")
_INVISIBLE_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\xa0\xad\u061c\u2000-\u200f\u2028-\u202f\u205f-\u206f\ufeff]")


class Section(NamedTuple):
    title: str
    summary: str
    rows: list[tuple[str, str]]


def select_format_version(
    erasures: Sequence[ErasureReceipt], bases: Sequence[BaseReceipt] = (), cluster_version: int = 1
) -> int:
    """Return the lowest version that describes `erasures` correctly, so that older releases can verify the receipt."""
    has_lost_counts = any(erasure.has_lost_counts() for erasure in erasures)
    if has_lost_counts and cluster_version >= _FORMAT_7_CLUSTER_VERSION:
        return 7
    if any(erasure.requested_by or erasure.reference for erasure in erasures):
        return 6
    if bases:
        return 5
    if has_lost_counts:
        return 4
    if any(shard.ensemble for erasure in erasures for shard in erasure.shards):
        return 3
    return 2 if any(erasure.matched_records == 0 for erasure in erasures) else 1


def format_time(time: datetime | None) -> str:
    return "not yet" if time is None else f"{time:%Y-%m-%d %H:%M:%S}.{time.microsecond // 1000:03} UTC"


def _format_count(count: int | None, unknown_text: str) -> str:
    return unknown_text if count is None else f"{count:,}"


def replace_invisible_characters(text: str) -> str:
    """Return `text` without the characters that could reorder or hide the text around it."""
    return _INVISIBLE_CHARACTER.sub("\ufffd", text)


def _list_user_rows(user_id: str) -> list[tuple[str, str]]:
    """Show an id so that it cannot reorder or imitate other text, and so that look-alike ids differ."""
    rows = [("User id", replace_invisible_characters(user_id))]
    if _UNUSUAL_CHARACTER.search(user_id):
        rows.append(("User id, escaped", '"' + user_id.encode("unicode_escape").decode() + '"'))
    return rows


def _create_erasure_section(erasure: ErasureReceipt, format_version: int) -> Section:
    unknown_text = "unknown" if erasure.has_lost_counts() and format_version >= 4 else "not yet known"
    scopes = {
        "user": "every record of this user, past and future",
        "records": f"{erasure.id_count:,} named record(s) of this user, and no others",
        "request": f"{erasure.id_count:,} user id(s) or record id(s)",
    }
    rows = [
        ("Covers", scopes[erasure.scope]),
        *([("Requested by", erasure.requested_by)] if erasure.requested_by else []),
        *([("Caller's reference", replace_invisible_characters(erasure.reference))] if erasure.reference else []),
        ("Received", format_time(erasure.received_at)),
        ("Acknowledged", format_time(erasure.acknowledged_at)),
        ("Retrained", format_time(erasure.retrained_at)),
        ("Purged", format_time(erasure.purged_at)),
        ("First clean version", "not yet" if erasure.first_clean_version is None else str(erasure.first_clean_version)),
        ("Records matched", _format_count(erasure.matched_records, unknown_text)),
    ]
    if erasure.scope != "user":
        rows.append(("Ids without a match", _format_count(erasure.unmatched_count, unknown_text)))
    is_listed = len(erasure.shards) <= MAX_LISTED_SHARDS
    if not is_listed:
        rows.append(("Models", f"{len(erasure.shards):,} shards; their digests are in the signed data of the file"))
    for shard in erasure.shards if is_listed else ():
        digest = unknown_text if shard.matched_records is None else shard.model_digest or "no record remains"
        rows.append(
            (f"Model of shard {shard.index}", f"{digest} (ensemble {shard.ensemble})" if shard.ensemble else digest)
        )
    may_lack_model = erasure.has_lost_counts() and format_version >= 7
    summary = (_LOST_COUNTS_SUMMARIES if may_lack_model else _STATE_SUMMARIES)[erasure.state]
    if erasure.matched_records == 0 and format_version >= 2:
        summary = _NO_MATCH_SUMMARY
    elif erasure.matched_records == 0:
        summary += " It matched no record: none was stored under this exact id, or an earlier erasure had removed it."
    return Section(f"Erasure {erasure.id}", summary, rows)


def list_sections(receipt: Receipt) -> list[Section]:
    rows = [] if receipt.user_id is None else _list_user_rows(receipt.user_id)
    summary = "" if receipt.erasures else "No erasure names this user."
    has_no_match = receipt.format_version >= 2 and {erasure.matched_records for erasure in receipt.erasures} == {0}
    if has_no_match:
        summary = "No records matched, so none were removed. Check the spelling of the id."
    sections = [Section("", summary, [*rows, ("Issued", format_time(receipt.issued_at))])]
    if check := receipt.version_check:
        finding = "could have included" if check.could_include_user else "did not include"
        subject = "records under this exact id" if has_no_match else "this user's records"
        summary = f"Version {check.version} {finding} {subject}. {check.explanation}"
        sections.append(Section(f"Check of version {check.version}", summary, []))
    sections += [_create_erasure_section(erasure, receipt.format_version) for erasure in receipt.erasures]
    for base in receipt.bases:
        rows = [("Name", replace_invisible_characters(base.name)), ("SHA-256", base.sha256)]
        sections.append(Section(f"Pretrained base of ensemble {base.ensemble}", _BASE_SUMMARY, rows))
    return sections


def _list_definitions(receipt: Receipt) -> list[str]:
    retrained = "The affected shards were trained again without the records. A digest names the first such model."
    if receipt.format_version >= 7:
        retrained = (
            "Each affected shard was trained again without the records, or its model was discarded. A digest names the"
            " first model without them."
        )
    return [
        "Acknowledged: No later prediction comes from a model that was trained on the records.",
        f"Retrained: {retrained}",
        f"Purged: {receipt.purge_meaning}",
        "First clean version: Every prediction names a version. None from this one on was trained on the records.",
    ]


def render_text(receipt: Receipt) -> str:
    blocks = [
        [section.title or "Erasure receipt", section.summary, *(f"  {name:21}{value}" for name, value in section.rows)]
        for section in list_sections(receipt)
    ]
    blocks.append(["Terms", *(f"  - {item}" for item in _list_definitions(receipt))])
    blocks.append(["Not covered", *(f"  - {item}" for item in receipt.not_covered)])
    return "\n\n".join("\n".join(filter(None, lines)) for lines in blocks)


def _render_section(section: Section) -> list[str]:
    rows = [f"<tr><th>{html.escape(name)}</th><td>{html.escape(value)}</td></tr>" for name, value in section.rows]
    return [
        f"<h2>{html.escape(section.title)}</h2>" if section.title else "<h1>Erasure receipt</h1>",
        *([f"<p>{html.escape(section.summary)}</p>"] if section.summary else []),
        *(["<table>", *rows, "</table>"] if rows else []),
    ]


def _render_list(title: str, items: list[str]) -> list[str]:
    return [f"<h2>{title}</h2>", "<ul>", *(f"<li>{html.escape(item)}</li>" for item in items), "</ul>"]


def render_page(signed: SignedReceipt) -> str:
    receipt = signed.receipt
    signature_section = Section(
        "Signature",
        "This page proves nothing until its file is verified. Get the public key from the issuer separately, and run:"
        " expunge receipt --verify FILE --public-key KEY_FILE",
        [("Key fingerprint", receipt.key_fingerprint), ("Ed25519 signature", signed.signature)],
    )
    # Without "<", the data cannot end its element or start a comment.
    data = encode_canonical_json(signed).decode().replace("<", "\\u003c")
    lines = [
        "<!doctype html>",
        '<html lang="en">',
        '<meta charset="utf-8">',
        """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">""",
        '<meta name="viewport" content="width=device-width, initial-scale=1">',
        "<title>Erasure receipt</title>",
        f"<style>{_STYLE}</style>",
        *(line for section in list_sections(receipt) for line in _render_section(section)),
        *_render_list("Terms", _list_definitions(receipt)),
        *_render_list("Not covered", receipt.not_covered),
        *_render_section(signature_section),
        f"{_DATA_START}{data}</script>",
        "</html>",
    ]
    return "\n".join(lines) + "\n"


def verify_receipt(document: bytes, public_key_pem: bytes) -> Receipt:
    """Return the receipt in a JSON or HTML `document`, or raise InvalidReceiptError. It needs no cluster."""
    try:
        # Mail and version control add a BOM or change line ends, which changes nothing that a reader sees.
        text = document.decode("utf-8-sig").replace("\r\n", "\n").strip(" \t\n")
    except UnicodeDecodeError:
        raise InvalidReceiptError("the file is not UTF-8 text; verify the original JSON or HTML file") from None
    if not text.startswith("<"):
        return verify_json(text, public_key_pem).receipt
    if _DATA_START not in text:
        raise InvalidReceiptError("the page carries no signed receipt")
    signed = verify_json(text.partition(_DATA_START)[2].partition("</script>")[0], public_key_pem)
    if text + "\n" != render_page(signed):
        raise InvalidReceiptError(
            "the page differs from the signed data that it carries: it was edited, or saved again by a browser"
        )
    return signed.receipt
