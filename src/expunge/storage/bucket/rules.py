"""Finds the replication rules that keep deleted objects (P8), and the lifecycle rules that delete live ones (P7).

A service need not implement these requests, and the credentials need not permit them. No rule is then found.
"""

from http import HTTPStatus
from xml.etree.ElementTree import Element

from obstore.store import S3Store

from expunge.storage.bucket.s3_client import S3Error
from expunge.storage.bucket.s3_documents import fetch_document, get_key_prefix


async def find_replication_error(store: S3Store, name_prefix: str = "") -> str | None:
    """Return an error message if a rule copies objects of `store`. No rule states whether deletions follow."""
    if not await _list_rules(store, name_prefix, "replication", "ReplicationConfiguration"):
        return None
    return (
        "S3: a replication rule copies the objects, and the copy may keep deleted ones; remove the rule and the copy,"
        " or set bucket_replicates_deletions = true if each deletion reaches the copy"
    )


async def find_expiration_error(store: S3Store, name_prefix: str = "") -> str | None:
    """Return an error message if a rule deletes current objects of `store`."""
    for rule in await _list_rules(store, name_prefix, "lifecycle", "LifecycleConfiguration"):
        if rule.findtext("Expiration/Days") or rule.findtext("Expiration/Date"):
            return (
                f"S3: the lifecycle rule {rule.findtext('ID', '')!r} deletes live objects; remove it, or limit it to a"
                f" prefix outside {get_key_prefix(store) + name_prefix!r}"
            )
    return None


async def _list_rules(store: S3Store, name_prefix: str, subresource: str, root_tag: str) -> list[Element]:
    """Return the enabled rules that can match a key with `name_prefix`. Only a transient failure raises S3Error."""
    try:
        document = await fetch_document(store, {subresource: ""}, root_tag)
    except S3Error as error:
        is_server_error = error.status // 100 == 5 and error.status != HTTPStatus.NOT_IMPLEMENTED
        is_hidden_error = error.status == HTTPStatus.OK and bool(error.error_code)
        if is_server_error or is_hidden_error or error.status in (0, HTTPStatus.TOO_MANY_REQUESTS):
            raise
        return []
    key_prefix = get_key_prefix(store) + name_prefix
    return [
        rule
        for rule in document.iterfind("Rule")
        if rule.findtext("Status") == "Enabled" and _is_matching(rule, key_prefix)
    ]


def _is_matching(rule: Element, key_prefix: str) -> bool:
    """Expunge sets no tags. A rule's prefix is in the rule, in its Filter, or in the And of that."""
    rule_prefix = rule.findtext(".//Prefix", "")
    is_overlapping = key_prefix.startswith(rule_prefix) or rule_prefix.startswith(key_prefix)
    return is_overlapping and not rule.findtext(".//Tag/Key")
