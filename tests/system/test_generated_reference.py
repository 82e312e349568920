"""The generated pages of the reference describe today's commands, configuration and routes."""

from scripts.generate_reference import NOTICE, REFERENCE_DIRECTORY, generate_pages


def test_generated_pages_are_current(start_cluster):
    stored_pages = {
        str(path.relative_to(REFERENCE_DIRECTORY)): text
        for path in REFERENCE_DIRECTORY.rglob("*.md")
        if NOTICE in (text := path.read_text())
    }
    assert stored_pages == generate_pages(start_cluster(node_count=1)), "run `python -m scripts.generate_reference`"
