# Under Python 3.13, a cluster with an ordinary private authority had no leader

Python 3.13 sets `VERIFY_X509_STRICT`, which refuses an authority without a key usage, as a plain `openssl req -x509` creates. The same files worked under 3.11.

One function now creates every client context, and clears that flag. The chain, the dates and the host name are still verified. A refusal at the start was the alternative,
but it would stop a working cluster at an upgrade of Python. `tests/transport/test_tls.py` sets the flag as 3.13 does; it was not run under 3.13 itself.
