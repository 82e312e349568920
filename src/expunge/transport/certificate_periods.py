"""The period in which a certificate and its issuers are valid."""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm


class Period(NamedTuple):
    """Unix times, in the order in which periods are compared."""

    valid_until: float
    issued_at: float


def find_limiting_period(chain: bytes, authorities: Sequence[bytes]) -> Period:
    """Return the period that ends first between the first certificate of the PEM `chain` and the DER `authorities`."""
    certificate, *issuers = x509.load_pem_x509_certificates(chain)
    for authority in authorities:
        with contextlib.suppress(ValueError):  # A system's bundle can have roots that only OpenSSL parses.
            issuers.append(x509.load_der_x509_certificate(authority))
    return _find_limiting_period(certificate, set(issuers))


def _find_limiting_period(certificate: x509.Certificate, candidates: set[x509.Certificate]) -> Period:
    """A renewed or cross-signed issuer has several certificates, and one valid path suffices."""
    issuers = set() if certificate.issuer == certificate.subject else _find_issuers(certificate, candidates)
    period = _get_period(certificate)
    return min(period, max((_find_limiting_period(issuer, candidates - issuers) for issuer in issuers), default=period))


def _find_issuers(certificate: x509.Certificate, candidates: set[x509.Certificate]) -> set[x509.Certificate]:
    issuers = set()
    for candidate in candidates:
        with contextlib.suppress(ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
            certificate.verify_directly_issued_by(candidate)
            issuers.add(candidate)
    return issuers


def _get_period(certificate: x509.Certificate) -> Period:
    """The cluster's own certificates are valid from 2000 on, and have the time of their issue in an extension."""
    issued_at = certificate.not_valid_before_utc
    with contextlib.suppress(x509.ExtensionNotFound, ValueError):
        if start := certificate.extensions.get_extension_for_class(x509.PrivateKeyUsagePeriod).value.not_before:
            issued_at = start.replace(tzinfo=issued_at.tzinfo)
    return Period(certificate.not_valid_after_utc.timestamp(), issued_at.timestamp())
