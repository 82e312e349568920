import pytest

from tests.support.tiny_encoders import write_tiny_encoder


@pytest.fixture(scope="session")
def base_directory(tmp_path_factory):
    pytest.importorskip("transformers")
    directory = tmp_path_factory.mktemp("base")
    write_tiny_encoder(directory)
    return directory
