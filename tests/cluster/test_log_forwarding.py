"""The lines that `--log-to-stdout` reads from the processes' files."""

from expunge.cluster.log_forwarding import LogFollower


def test_each_new_line_becomes_one_record_also_across_a_rotation(tmp_path):
    store_path = tmp_path / "store.log"
    store_path.write_bytes(b'{"message": "from an earlier start"}\n')
    follower = LogFollower(tmp_path, "a")

    def read_fields():
        return [(item["node"], item["role"], item["level"], item["message"]) for item in follower.read_records()]

    with store_path.open("ab") as file:
        file.write(b'{"level": "info", "message": "first"}\n{"level": "error", "mess')
    (tmp_path / "etcd.log").write_bytes(b'{"level": "warn", "ts": "2027-01-01T00:00:00Z", "msg": "slow"}\n')
    (tmp_path / "trainer-0.log").write_bytes(b"crash \xff\n")
    assert read_fields() == [
        ("a", "etcd", "warning", "slow"),
        ("a", "store", "info", "first"),
        ("a", "trainer", "warning", "crash \ufffd"),
    ]
    (tmp_path / "store.log.1").write_bytes(store_path.read_bytes() + b'age": "second"}\n')
    store_path.write_bytes(b'{"level": "info", "message": "third"}\n')
    assert read_fields() == [("a", "store", "error", "second"), ("a", "store", "info", "third")]
    assert read_fields() == []
