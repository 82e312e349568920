"""Small random encoders in Hugging Face's layout, written by its own library."""

from pathlib import Path

import numpy as np
from blake3 import blake3

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.context import ModelContext

WORDS = ["free", "money", "hello", "lunch", "win", "prize", "today", "see", "you", "at", "[", "]", "sep"]
_SIZES = {"hidden_size": 64, "num_hidden_layers": 2, "num_attention_heads": 2, "intermediate_size": 128}
_DISTILBERT_SIZES = {"dim": 64, "n_layers": 2, "n_heads": 4, "hidden_dim": 128}


def write_tiny_encoder(directory: Path, model_type: str = "bert", dtype: str = "float32"):
    """Return the Hugging Face model, which has a task head. Its values are the same on every machine."""
    import tokenizers
    import torch
    import transformers

    vocabulary = {token: index for index, token in enumerate(["[CLS]", "[PAD]", "[SEP]", "[UNK]", *WORDS])}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "[UNK]"))
    tokenizer.normalizer = tokenizers.normalizers.Lowercase()
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.post_processor = tokenizers.processors.BertProcessing(("[SEP]", 2), ("[CLS]", 0))
    tokenizer.add_special_tokens(["[CLS]", "[SEP]"])
    sizes = _DISTILBERT_SIZES if model_type == "distilbert" else _SIZES
    config = transformers.AutoConfig.for_model(
        model_type, vocab_size=len(vocabulary), max_position_embeddings=302, pad_token_id=1, **sizes
    )
    model = transformers.AutoModelForSequenceClassification.from_config(config).eval()
    for name, parameter in model.named_parameters():
        values = np.frombuffer(blake3(name.encode()).digest(parameter.numel()), np.int8).reshape(parameter.shape) / 512
        parameter.data = torch.tensor(values + ("norm.weight" in name.lower()), dtype=getattr(torch, dtype))
    model.save_pretrained(directory)
    tokenizer.save(str(directory / "tokenizer.json"))
    return model.float()


def create_transformer(directory, thread_count=1, ensemble=None, **options):
    from expunge.models.transformer.model import TransformerModel

    specification = TrainingSpecification(ensemble or EnsembleConfig(), ModelConfig("transformer", options=options))
    return TransformerModel(specification, ModelContext(Path(directory), "cpu", thread_count))


def create_texts(count, max_word_count=70):
    """Return texts of every length up to `max_word_count`, and labels that say whether they have the word "free"."""
    texts = [
        " ".join(WORDS[1 + (row * 7 + index * index) % 9] for index in range(row * 11 % max_word_count))
        + " free" * (row % 3 == 0)
        for row in range(count)
    ]
    return texts, (np.arange(count) % 3 == 0).astype(np.int8)
