"""A plain Hugging Face fine-tune of a pretrained encoder, whole or with PEFT's LoRA, under a head on the mean token."""

import copy
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
import transformers

MAX_TOKEN_COUNT = 128
# Texts are sorted by length within this many batches, as `group_by_length` of Hugging Face's Trainer does.
_GROUPED_BATCH_COUNT = 50


class Recipe(NamedTuple):
    learning_rate: float
    epoch_count: int = 1
    # 0 trains every weight.
    lora_rank: int = 0
    batch_size: int = 32
    groups_by_length: bool = False
    has_dropout: bool = True


class Classifier(torch.nn.Module):
    def __init__(self, base_directory: Path, recipe: Recipe, seed: int, label_count: int = 1) -> None:
        super().__init__()
        torch.manual_seed(seed)
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(base_directory)
        self.encoder = transformers.AutoModel.from_pretrained(base_directory)
        self.head = torch.nn.Linear(self.encoder.config.hidden_size, label_count)
        if recipe.lora_rank:
            import peft

            config = peft.LoraConfig(r=recipe.lora_rank, lora_alpha=recipe.lora_rank, target_modules="all-linear")
            self.encoder = peft.get_peft_model(self.encoder, config)

    def forward(self, texts: list[str]) -> torch.Tensor:
        device = self.head.weight.device
        tokens = self.tokenizer(texts, padding=True, truncation=True, max_length=MAX_TOKEN_COUNT, return_tensors="np")
        token_ids, mask = (torch.tensor(tokens[name], device=device) for name in ("input_ids", "attention_mask"))
        with torch.autocast("cuda", torch.bfloat16, enabled=device.type == "cuda"):
            hidden = self.encoder(input_ids=token_ids, attention_mask=mask).last_hidden_state
        return self.head((hidden * mask[..., None]).sum(1) / mask.sum(1, keepdim=True)).squeeze(1)


def _list_batches(lengths: np.ndarray, recipe: Recipe, generator: np.random.Generator) -> list[np.ndarray]:
    order, size = generator.permutation(len(lengths)), recipe.batch_size
    if recipe.groups_by_length:
        groups = np.split(order, range(size * _GROUPED_BATCH_COUNT, len(order), size * _GROUPED_BATCH_COUNT))
        order = np.concatenate([group[np.argsort(lengths[group])] for group in groups])
    batches = np.split(order, range(size, len(order), size))
    return [batches[index] for index in generator.permutation(len(batches))]


def train_classifier(model: Classifier, texts: list[str], labels: np.ndarray, recipe: Recipe, seed: int) -> None:
    """Use fused AdamW, with a warm-up and a linear decay. A label of -1 is unknown."""
    generator = np.random.default_rng(seed)
    lengths = np.array(model.tokenizer(texts, truncation=True, max_length=MAX_TOKEN_COUNT, return_length=True).length)
    batches = [batch for _ in range(recipe.epoch_count) for batch in _list_batches(lengths, recipe, generator)]
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(parameters, recipe.learning_rate, fused=True)
    schedule = transformers.get_linear_schedule_with_warmup(optimizer, len(batches) // 16, len(batches))
    model.train(recipe.has_dropout)
    for batch in batches:
        logits = model([texts[index] for index in batch])
        targets = torch.tensor(labels[batch], dtype=torch.float32, device=logits.device)
        torch.nn.functional.binary_cross_entropy_with_logits(logits, targets, targets >= 0).backward()
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()


@torch.inference_mode()
def compute_logits(model: Classifier, texts: Sequence[str]) -> np.ndarray:
    model.eval()
    order = np.argsort(list(map(len, texts)))
    parts = [model([texts[index] for index in batch]) for batch in np.split(order, range(64, len(order), 64))]
    return torch.cat(parts).double().cpu().numpy()[np.argsort(order)]


def train_adapters(
    initial_model: Classifier, texts: list[str], labels: np.ndarray, recipe: Recipe, seed: int
) -> dict[str, np.ndarray]:
    """Train a copy on one shard, and return the parameters that have changed."""
    train_classifier(model := copy.deepcopy(initial_model), texts, labels, recipe, seed)
    return {name: value.detach().cpu().numpy() for name, value in model.named_parameters() if value.requires_grad}


def merge_shards(initial_model: Classifier, recipe: Recipe, shards: Sequence[dict[str, np.ndarray]]) -> Classifier:
    """Return the mean of the results of `train_adapters`, each merged into the base."""
    sums = {}
    for parameters in shards:
        model = copy.deepcopy(initial_model)
        model.load_state_dict({name: torch.tensor(value) for name, value in parameters.items()}, strict=False)
        if recipe.lora_rank:
            model.encoder = model.encoder.merge_and_unload()
        sums = {name: sums.get(name, 0) + value / len(shards) for name, value in model.state_dict().items()}
    model.load_state_dict(sums)
    return model
