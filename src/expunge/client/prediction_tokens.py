"""The token that the SDK sends to a predictor that may run on a worker."""

import hmac


def derive_prediction_token(token: str) -> str:
    """Return a token that only predictors accept, and only while they accept `token`. It can only predict."""
    return hmac.digest(token.encode(), b"expunge prediction token", "sha256").hex()
