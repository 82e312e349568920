"""Records a history under TLS, with retention and any models, and trains each voter again. See ../README.md."""
