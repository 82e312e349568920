"""A stock Hugging Face classifier, fine-tuned with LoRA. It needs the extra `expunge[torch]`.

PYTHONPATH=examples/peft_model expunge up --config examples/peft_model/expunge.toml
"""

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForSequenceClassification, AutoTokenizer, logging

from expunge.torch import TorchModel

logging.set_verbosity_error()  # Each load would report that the classifier is new.
logging.disable_progress_bar()


class PeftClassifier(TorchModel):
    version = "1"
    libraries = ("transformers", "peft", "tokenizers")
    batch_size = 16

    def create_module(self):
        self.tokenizer = AutoTokenizer.from_pretrained(self.base_directory)
        model = AutoModelForSequenceClassification.from_pretrained(self.base_directory, num_labels=self.output_count)
        model = get_peft_model(model, LoraConfig(task_type="SEQ_CLS", r=16, lora_alpha=16, target_modules="all-linear"))
        # All shards keep the same seeded A, so the mean of their B matrices gives the mean of their updates.
        for name, parameter in model.named_parameters():
            if ".lora_A." in name:
                parameter.requires_grad = False
        return model

    def prepare_inputs(self, batch):
        return self.tokenizer(batch.texts, padding=True, truncation=True, max_length=128, return_tensors="pt")

    def create_optimizer(self, module):
        parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
        return torch.optim.AdamW(parameters, self.options.get("learning_rate", 3e-3))

    def get_learning_rate_factor(self, step_index):
        return min((step_index + 1) / 8, (1 + step_index / 200) ** -0.5)

    def fold_module(self, module):
        return module.merge_and_unload()
