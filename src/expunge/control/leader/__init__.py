"""One leader's term: admission, commits, polls and history."""
