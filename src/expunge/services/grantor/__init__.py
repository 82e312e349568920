"""The grantor process, and its client."""
