"""A frozen public text encoder in front of Expunge, which trains a small head for each shard.

See docs/guides/frozen-encoder.md.

    pip install sentence-transformers
    expunge up --config examples/frozen_encoder/expunge.toml
    expunge generate --output messages.parquet --scale 0.00002
    python examples/frozen_encoder/frozen_encoder.py encode messages.parquet vectors.parquet
    expunge import vectors.parquet --wait
    python examples/frozen_encoder/frozen_encoder.py predict "free money"

The encoder never trains on the records, so it has nothing to forget.
"""

from pathlib import Path

import cyclopts
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sentence_transformers import SentenceTransformer

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client

ENCODER_NAME = "sentence-transformers/all-MiniLM-L6-v2"

app = cyclopts.App()


def encode_texts(encoder: SentenceTransformer, texts: list[str]) -> np.ndarray:
    return encoder.encode(texts, normalize_embeddings=True).astype(np.float32)


@app.command(name="encode")
def encode_file(input_path: Path, output_path: Path, /, *, encoder_name: str = ENCODER_NAME) -> None:
    """Copy a Parquet file of records, with `features` in place of `text`."""
    encoder = SentenceTransformer(encoder_name)
    input_file = pq.ParquetFile(input_path)
    feature_count = encode_texts(encoder, [""]).shape[1]
    text_index = input_file.schema_arrow.names.index("text")
    field = pa.field("features", pa.list_(pa.float32(), feature_count))
    with pq.ParquetWriter(output_path, input_file.schema_arrow.set(text_index, field)) as writer:
        for batch in input_file.iter_batches(8192):
            vectors = encode_texts(encoder, batch["text"].to_pylist())
            features = pa.FixedSizeListArray.from_arrays(vectors.ravel(), feature_count)
            writer.write_batch(batch.set_column(text_index, field, features))


@app.command(name="predict")
def predict_texts(
    *texts: str, encoder_name: str = ENCODER_NAME, connection: ConnectionOptions = DEFAULT_CONNECTION
) -> None:
    """Print the score of each text."""
    vectors = encode_texts(SentenceTransformer(encoder_name), list(texts))
    with open_client(connection) as client:
        print(*client.predict(features=vectors.tolist()).scores, sep="\n")


if __name__ == "__main__":
    app()
