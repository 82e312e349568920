"""The built-in `transformer` model."""
