"""The readers of what earlier releases stored. Nothing writes these formats, and `tests/compatibility/` has samples.

Each conversion happens when the data is read, so an upgrade needs no separate command. `pyproject.toml` lists the
modules that may call one.

    Stored data                            Releases        Reader
    manifest, format 1                     0.1.0           manifest_v1.py
    checkpoint delta of such a manifest    0.1.0           delta_v1.py
    dense model without a checksum         0.1.0           model_v1.py
    segment, format 1                      through 0.7.0   segment_v1.py
    ledger database, format 1              through 0.2.0   ledger_database_v1.py
    control state, formats 1 to 6          through 0.7.0   old_control_states.py
    version or backup without a catalog    through 0.7.0   old_catalogs.py
    ensemble id that was used twice        through 0.5.0   old_catalogs.py
    ledger archive without a cluster id    through 0.7.0   old_archives.py
    bucket prefix without a cluster id     through 0.7.0   old_prefixes.py

These readers are elsewhere, because their data cannot be converted or because the current reader covers it:

    ledger entry                           formats.py; the next entry contains its digest
    receipt, formats 1 to 4                privacy/signing.py; it is signed
    weights of subword version 1           models/; an ensemble keeps its model version
    batch, format 1                        data/objects/batches.py; still written for records without revisions
    control state without a catalog        control/shards.py, which creates the catalog as for a new cluster
    log entry without a checksum           storage/metadata/commit_log.py
    disk id without an objects id          services/store/node_directory.py
    user id that was never checked         services/gateway/id_scan.py
    struct that lacks an appended field    the default of that field, whose comment gives its meaning
"""
