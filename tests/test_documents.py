"""Every link, file, test and command that the documents name exists."""

import re
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "src" / "expunge"
JOURNAL_DIRECTORY = REPOSITORY_DIRECTORY / "journal"
MAX_PAGE_BYTES = 8000
PAGES = sorted(
    str(path.relative_to(REPOSITORY_DIRECTORY))
    for pattern in ("*.md", "docs/**/*.md", "benchmarks/*.md", "faults/*.md", "journal/**/*.md")
    for path in REPOSITORY_DIRECTORY.glob(pattern)
)
# A path starts with a directory of the repository or of the package, and may end with the name of a test.
ROOT_NAMES = ["benchmarks", "deploy", "docs", "examples", "faults", "journal", "scripts", "src", "tests"]
PACKAGE_NAMES = [path.parent.name for path in PACKAGE_DIRECTORY.glob("*/__init__.py")]
PATH_PATTERN = re.compile(
    rf"(?<![\w/.-])((?:{'|'.join(ROOT_NAMES)})/[\w./@-]*[\w/]|(?:{'|'.join(PACKAGE_NAMES)})/[\w/]*(?:\.py|/(?=`)))"
    r"(?:::(\w+))?"
)


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page_path: Path, link: str) -> bool:
    file_name, _, anchor = link.partition("#")
    path = page_path.parent / file_name if file_name else page_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


def list_missing_paths(text: str) -> list[str]:
    missing_paths = []
    for match in PATH_PATTERN.finditer(text):
        file_name, test_name = match.groups()
        path = (REPOSITORY_DIRECTORY if file_name.partition("/")[0] in ROOT_NAMES else PACKAGE_DIRECTORY) / file_name
        if not path.exists() or (test_name and f"def {test_name}(" not in path.read_text()):
            missing_paths.append(match[0])
    return missing_paths


@pytest.mark.parametrize("page", PAGES)
def test_links_lead_to_existing_files_and_headings(page):
    path = REPOSITORY_DIRECTORY / page
    links = re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))
    if page.startswith("journal/"):  # An entry links to the manual and the code of its own time.
        links = [link for link in links if (path.parent / link).resolve().is_relative_to(JOURNAL_DIRECTORY)]
    assert [link for link in links if not is_valid_link(path, link)] == []


# A journal entry names the files of its own time.
@pytest.mark.parametrize("page", [page for page in PAGES if not page.startswith("journal/")])
def test_named_files_and_tests_exist(page):
    assert list_missing_paths((REPOSITORY_DIRECTORY / page).read_text()) == []


def test_documents_that_the_source_names_exist():
    source = "".join(path.read_text() for path in PACKAGE_DIRECTORY.rglob("*.py"))
    names = set(re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", source))
    assert names
    assert [name for name in names if not (REPOSITORY_DIRECTORY / name).exists()] == []


def test_missing_targets_are_detected():
    text = "`control/absent.py`, `control/erasure/purge.py`, tests/conftest.py::test_absent and `docs/absent.md`."
    assert list_missing_paths(text) == ["control/absent.py", "tests/conftest.py::test_absent", "docs/absent.md"]
    assert not is_valid_link(REPOSITORY_DIRECTORY / "README.md", "docs/README.md#absent")


@pytest.mark.parametrize(
    ("index_page", "pattern"),
    [
        ("docs/README.md", "*/*.md"),
        ("docs/reference/commands.md", "commands/*.md"),
        ("docs/operating/runbooks.md", "runbooks/*.md"),
        ("journal/README.md", "*/*.md"),
    ],
)
def test_index_links_to_every_page(index_page, pattern):
    path = REPOSITORY_DIRECTORY / index_page
    names, index = [str(page.relative_to(path.parent)) for page in path.parent.glob(pattern)], path.read_text()
    assert names
    assert [name for name in names if f"({name})" not in index] == []


def test_pages_of_the_manual_are_short():
    sizes = {page: (REPOSITORY_DIRECTORY / page).stat().st_size for page in PAGES if page.startswith("docs/")}
    assert {page: size for page, size in sizes.items() if size > MAX_PAGE_BYTES} == {}
