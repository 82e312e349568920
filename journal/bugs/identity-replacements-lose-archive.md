# After two machine replacements, the ledger archive was not found or had split

After two machines were replaced as documented, empty disks, a rollback or a restore of an earlier backup brought erased users back.

Status: fixed.

## Found by

The independent test of operations, and the one that followed up unexplained alarms.

## How it showed

The erased user's ingest was accepted, or their old score returned with a lower version. The cluster was `healthy`, and a second archive
lay beside the first.

## Cause

An archive was found by comparing its owner record with the `nodes` of a process's start. Replacements restart nothing, so the record
stayed old, or a new leader took itself for a copy and created another archive without a pointer.

## Fix

A ledger or a backup now finds its archive by the random marker alone, and the leader keeps the quorum in the owner record, by which
empty disks find it (`storage/archive_ownership.py`). Empty disks with only a minority of the recorded addresses are refused.

An archive that had already split is recognized, and both parts are read at each start from rest. The earlier releases recorded nothing
that separates such a part from a rehearsal's archive, so the rule uses epochs: a restore onto empty disks skips 32 of them, and a split
none. The parts must also share an address or their first entry. That misses a split in which all machines were replaced before the first
erasure, so the changelog tells users to count their archives.

A first design let any holder of the marker write the archive. A snapshot that is started on machines which have all left would then
write into production's, so such a cluster only reads it, and creates its own. My first version also let a rehearsal on all the replaced
machines write the abandoned part of a split archive, from which production would have applied its trial erasures. I found that by rereading.

The fix also raced with the archive's scrub, which took a new owner record for damage, wrote the old one back and reported
`archive_repaired`. A rerun of the original case showed that notice. Both now use the archive's current owner, under one lock.

## Cost

A search reads every owner record of the tombstone key, and lists markers until one matches. With several archives of earlier releases,
it may also read their first blocks. I did not measure it.

## Tests

- tests/system/test_cluster_identity.py::test_empty_disks_find_the_archive_after_two_replacements
- tests/services/store/test_archive_ownership.py::test_leader_keeps_the_archive_after_every_machine_was_replaced
- tests/services/store/test_archive_ownership.py::test_scrub_does_not_undo_a_change_of_the_owner
- tests/services/store/test_archive_ownership.py::test_both_parts_of_a_split_archive_are_read
- tests/services/store/test_archive_ownership.py::test_released_archive_of_a_rehearsal_is_not_read
- tests/services/store/test_archive_ownership.py::test_rehearsal_at_the_addresses_of_an_abandoned_part_does_not_write_it

The last three write the split archives in the format of 0.3.0 themselves. I also once let real processes of 0.3.0 split an archive,
upgraded them, and rolled back to before the replacements. The erasures from before and after the upgrade both held.
