# Named tokens, and the caller of an erasure

After 270 erasures in an evaluation, nothing said who had sent them: all callers shared `erase_token`, and the gateways log no request. Revoking one caller meant rotating everyone's token.

## Where named tokens live

| Option | Verdict |
|---|---|
| In the metadata store, with routes to create and revoke | One command would suffice. But a restore or a rollback would bring a revoked token back, and a revocation would need a leader. |
| OIDC | It needs an outside service and its keys on every predictor. A proxy can map it to named tokens. |
| **In the secrets file** | Chosen. It is [reloaded](secret-reload.md) anyway, is delivered by the platform's own means, and is not part of what a restore rolls back. |

The file holds the values and not digests, because the token that the SDK sends to workers, and a worker's relay token, derive from the value. A token may have two values at once, so that
its name stays the same through a rotation. Gateways now look a token up by its digest, as predictors did, so the number of tokens costs a request nothing.

## What an erasure stores

`requested_by` and `reference` are fields of the erasure in its ledger entry and of its status, like `requested_at`. So the ledger archive, backups and recoveries carry them with no code of their own,
and nothing is stored for each id: a request of 100,000 ids has 3,400,000 bytes of tombstones and shard indexes, and at most 324 bytes for both fields. Old entries keep their digests, because an entry is only
ever encoded by the process that created it, and is copied as bytes afterwards.

- An erasure's id derives from its tombstones, so a second caller with the same ids joins the first, and is not recorded. Making the caller part of the id would have turned a retry after a
  change of token into a second erasure.
- A reference is not encrypted. The ledger's readers need no key for statuses today, and the manual forbids personal data in it. Refusing a reference that equals one of the ids was rejected:
  ticket 123 for user 123 is legitimate, and a refused erasure is the greater harm.
- Control characters are refused, so a reference is one line in every table and terminal. Characters that reorder text are stored, and replaced where they are shown.
- Receipts sign both fields, in format 6. The row says "Caller's reference", since the cluster vouches only that it was sent. Fields that are absent are left out of the signed data, so the pages of formats 1 to 5 render as before.
