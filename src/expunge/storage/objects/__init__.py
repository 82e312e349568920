"""The clients of the object stores."""
