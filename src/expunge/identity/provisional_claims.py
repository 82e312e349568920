"""A provisional claim stops a running original, and lets no cluster lead.

A replacement writes it just below its own claim, and that one only once the original has confirmed its stop. So a
repeated restore still finds the original as the highest claim that is not provisional.
"""

from msgspec.structs import replace

from expunge.identity.claims import Claim

# It sorts before the hexadecimal digits of every other token.
_TOKEN_PREFIX = "-"


def create_provisional_claim(claim: Claim) -> Claim:
    return replace(claim, incarnation=replace(claim.incarnation, token=_TOKEN_PREFIX + claim.incarnation.token))


def is_provisional(claim: Claim) -> bool:
    return claim.incarnation.token.startswith(_TOKEN_PREFIX)
